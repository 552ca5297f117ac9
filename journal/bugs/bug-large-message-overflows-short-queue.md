# A large track message overflows a short queue

- **Found by:** An independent tester (a model).
- **Symptom:** Messages of 8,192 bytes, two a second, do not pass an idle downlink of 5 Mbps with a queue of 10 ms. The
  track's state is `available`. With 10 Mbps and 5 ms, 1 of 40 arrived.
- **Cause:** `DataSender` sent a message's ten fragments back to back, and their next copies 3 ms later, so each copy
  lost its last fragments. The mean rate is far below the estimate, so no limiter refuses the track.
- **First fix:** The fragments are paced to the path's estimate, for each track and receiver. The estimate may be stale, so
  the delay is at most 40 ms per hop, and an eighth of the deadline. On real processes, this alone delivered no message in
  4 of 9 runs, and in 2 of 9 with a downlink that is slower than configured. With three sites, the simulator delivered
  none in three of four setups.
- **Second fix:** The later copies of fragment `i` wait a further `i` × 8 ms, whatever the estimate. They reach the queue
  after it has drained, and replace what it dropped. This spread takes at most a third of the slack before the deadline.
  A subscriber waits only 30 ms for a missing message, so the track's next message shortens the interval to 2.5 ms.
  Without that rule, 28 messages a second on a link with 2% loss lost 5 of 280, and with it none.
- **Cost:** For a message of over 2,496 bytes: the pacing delay on a slow path, and up to 72 ms more per hop if the first
  copy of a fragment is lost.
- **A regression of the second fix:** With 2% loss on a first hop of 10 ms, and a second hop of 240 ms, 20 of 200 messages
  missed the deadline. The spread now also takes at most half of the slack toward the most distant site, and all 200
  arrive. One site near the deadline therefore shortens the spread toward all sites.
- **Failed attempts:**
  - Pacing also messages of two or three fragments made a full downlink miss 16 frames, where
    `TrackOverloadTest.AFullDownlinkGetsNoExtraCopiesUntilItRecovers` allows 15.
  - With the pacing rate limited to the receiving site's configured downlink, the real case passed all 9 runs. But
    `TrackBurstTest.LargeMessagesPassAQueueThatHoldsLessThanOne` delivered 16 of 20 with three sites.
  - Spreads of 24 ms (also in reverse order), 37 ms and 50 ms still delivered nothing in some setups at 2 Mbps with a queue
    of 20 ms. The spread of 72 ms delivered 20 of 20 in all 64 setups, from 1.5 Mbps with 30 ms to 20 Mbps with 2 ms.
- **Still open,** in the simulator with three sites:

  | Downlink and queue | Messages | First fix | Both fixes |
  | --- | --- | --- | --- |
  | 1 Mbps, 20 ms | 8,192 bytes | 0 of 20 | 1 of 20 |
  | 2 Mbps, 5 ms (one packet) | 2,400 bytes | 0 of 20 | 0 of 20 |
  | 5 Mbps, 10 ms | 8,192 bytes, over links of 240 ms | 15 of 20 | 18 of 20 |
  | 5 Mbps, 10 ms | 8,192 bytes, from eight tracks at once | 22 of 80 | 79 of 80 |

  The first row depends on the packet size. With one more byte in each packet, queues of 15, 20 and 21 ms deliver 4, 20
  and 1.
- **Tests:** `ShortDownlinkQueueTrackTest`, with an expected failure for the first row, and
  `TrackBurstTest.ALostFragmentIsReplaced*`. On real processes, `large_message_overflows_short_queue`
  and `large_message_overflows_slower_line`.
