# A running site is `site_down`

- **Found by:** The fault search.
- **Symptom:** A site without a time source restarts as its round trip grows. Its stream returns after 5.6 s instead of
  0.3 s.
- **Cause:** The site takes the longer round trip for a queue, and defers the session for up to 5 s.
- **Failed attempts:** takeover-sequences.md and peer-clock.md have earlier attempts. A later one connected at once, and sent half of
  the round trip's growth to the restarted side as error for 5 s. The stream returned after 0.6 s, but one of six restarts during a
  download then had 267 late or unsynchronized instants, and `ASessionThatOpensThroughAStandingQueueWaitsUntilItDrains` requires the
  wait. That error is now [sent for 30 s](bug-start-during-download.md). Dropping the wait was not tried again with it; a peer of
  release 0.3.0, or one that loses the message, would have no error.
- **Fix:** A gateway's clock outlasts its process. A new session whose offset repeats that of a recent one has no one-way
  queue, and does not wait (`RecentOffsets`). The stream returns after 0.6 s.
- **Open:** After a reboot, or an absence of over 30 to 40 s, no earlier offset is accurate enough, and the wait remains.
- **Tests:** `restarted_site_called_down` in `tests/known_issues`, and `RecentOffsetsTest`. `slower_route_after_long_outage` shows the open part.
