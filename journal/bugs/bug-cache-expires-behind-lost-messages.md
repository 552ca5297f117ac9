# Cached messages expire while a subscriber waits for earlier ones that nobody has

- **Found by:** An independent tester (a model).
- **Promise:** Reliable subscribers fetch the messages that an exited publisher's gateway has (docs/tracks.md).
- **Symptom:** During a partition, a site's only gateway restarted or missed 1 s of a track. The publisher ran for 10 s more,
  and exited. A minute after the partition, the subscriber reported over 400 messages as `lost` that the gateway had cached.
- **Cause:** The gateway reports the missing messages only after 60 s, because their publisher might return. The subscriber
  requested nothing beyond its window meanwhile, and the later messages expired.
- **Fix:** A request for a missing message [renews the later ones](bug-catch-up-outlasts-retention.md). They still wait for 60 s.
- **Test:** `ReliableTrackTest.FetchesTheMessagesOfAnExitedPublisherThatFollowLostOnes`.
