# Bug: replay of older recording runs slow

- **Found by** an independent tester (a model), in the changes for 0.4.0.
- **How it showed.** 500 messages that 0.3.0 had recorded in 5 s, at twice their declared rate, replayed in 9.6 s.
- **Cause.** `replay` raised the declaration only to the mean over the whole recording.
- **Fix.** The summary follows the publisher's buckets through the recording, and raises a rate whenever a message would
  be rejected, up to a track's limits.
- **Test.** `TrackReplayerTest.DeclaresTheRatesOfTheBusiestPart`.
