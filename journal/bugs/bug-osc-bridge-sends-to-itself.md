# Bug: a bridge with a wildcard listener sends to itself

- **Found by** an independent tester (a model).
- **How it showed.** With `--listen 0.0.0.0:9000 --send-to 9000 --echo`, one cue came out 347 times in 3 s.
- **Cause.** The bridge refused only a destination that equalled its listening address.
- **Fix.** `Socket::is_reached_by` also knows wildcard, broadcast and this machine's other addresses.
- **Test.** `OscSocketTest.KnowsEveryAddressThatReachesIt`.
