# Bug: a partition of 30 s loses reliable messages

- **Found by** an independent tester (a model).
- **How it showed.** Four studios with 80 Mbps uplinks published three skeletons each, and one lost its line for 30 s. About
  2,000 messages were reported as `lost`. With ample uplinks, a cut of 57 s lost 22.
- **Cause.** Backup copies took what was left of the uplink's share, and repairs were dropped first, so the backlog was
  fetched more slowly than it had been published. The logs expired 60 s after the capture, also during the catch-up.
- **Fix.** Repairs displace backup copies, and then their own hop's second copies. A request renews its message in the
  log, and thereby all later ones. The logs keep 65 s, which covers the reconnection. See [the design](../repair-backlog.md).
- **Test.** `ReliableTrackTest.CatchesUpWhile*`, `ReliableTrackTest.LosesNothingInAPartitionOfAlmost60Seconds`, `DataLogTest.*`.
