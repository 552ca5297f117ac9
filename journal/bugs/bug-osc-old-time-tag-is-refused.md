# Bug: a bundle with a long-past time tag is refused

- **Found by** an independent tester (a model).
- **How it showed.** Bundles that were stamped with an uptime, or with the seconds since 1970 or 2001, were refused for
  a time after 2036.
- **Cause.** Tags before 1970 were read as wrapped, and the limit of 24 hours also applied to the past.
- **Fix.** `split_packet` reads such a tag as "immediately". `viewcast music --at` checks its time itself, so a mistyped
  one still exits with 2.
- **Test.** `OscPacketTest.ALongPastTimeTagIsImmediateAndADistantFutureOneIsRefused`.
