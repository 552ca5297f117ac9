# A large track message overflows a short queue

- **Found by:** An independent tester (a model).
- **Symptom:** Messages of 8,192 bytes, two a second, do not pass an idle downlink of 5 Mbps with a queue of 10 ms. The
  track's state is `available`. With 10 Mbps and 5 ms, 1 of 40 arrived.
- **Cause:** `DataSender` sent a message's ten fragments back to back, and their next copies 3 ms later, so each copy
  lost its last fragments. The mean rate is far below the estimate, so no limiter refuses the track.
- **Partial fix:** The fragments are paced to the path's estimate, for each track and receiver. The estimate may be stale, so the
  delay is at most 40 ms per hop, and an eighth of the deadline.
- **Cost:** That delay, for a message of over 2,496 bytes on a slow path.
- **Failed attempt:** Pacing also messages of two or three fragments made a full downlink miss 16 frames, where
  `TrackOverloadTest.AFullDownlinkGetsNoExtraCopiesUntilItRecovers` allows 15.
- **Still open:** What does not fit that delay is sent at once. At 3 Mbps with a queue of 20 ms, the simulator delivered 17
  of 20 messages, and none before. By reading, an estimate that is too high, or several tracks at once, can do the same.
  With real processes, the case still got 0 or 1 of 12 messages in 3 of 5 runs, and 11 or 12 in the others. The cause of
  those failures was not traced.
- **On real processes,** pacing to the estimate alone delivered no message in 4 of 9 runs, and in 2 of 9 runs of the
  expected failure `large_message_overflows_slower_line`, whose downlink is slower than configured.
- **Withdrawn attempt:** With the pacing rate limited to the configured downlink of the receiving site, the case
  delivered 11 or 12 of 12 messages in all 9 runs. But `TrackBurstTest.LargeMessagesPassAQueueThatHoldsLessThanOne` then
  delivered 16 of 20 with three sites. The likely cause is the copy on the backup route, which shares that downlink.
- **Tests:** `ShortDownlinkQueueTrackTest`, with an expected failure, and `large_message_overflows_short_queue`.
