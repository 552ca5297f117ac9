# Bug: a restarted publisher's cues overtake its predecessor's

- **Found by** an independent tester (a model).
- **How it showed.** After a partition in which the publisher restarted, 8 cues were polled after later ones, and
  `complete_time_us` passed them.
- **Cause.** A new epoch waited only for messages that the subscriber knew to be missing.
- **Fix.** A route lists the track's earlier epochs in order, with their last sequence numbers. An epoch waits until each of them is complete.
- **Test.** `ReliableTrackTest.DeliversInOrderThePublishersThatStartAndExitInAPartition`.
