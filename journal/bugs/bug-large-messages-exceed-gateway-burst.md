# A track with large, rare messages delivers nothing

- **Found by:** An independent tester (a model).
- **Symptom:** A track has one message of 8,192 bytes a second, and its copies take nearly all of the tracks' share of the
  uplink. No other site and no outside subscriber gets a message, although no line is full. Every call succeeds, and the
  state is `available`. Seen with 4.8 Mbps and three sites in 3 of 3 runs, with 10 Mbps and six sites, and with 20 Mbps,
  one site and 12 outside subscribers.
- **Cause:** `DataSender::schedule_copy` charges all copies of a message at once to a bucket that held 800 ms of the
  share. The message is 1 s of its allocation, so its last fragments were dropped for every receiver.
- **Fix:** The bucket also holds one message of the largest size for each allocated copy. That count falls only when the
  bucket is empty, so the backlog of a subscription that has ended stops no other track.
- **Tests:** `TrackBurstTest.LargeMessagesArriveWhenTheirCopiesFillTheUplinkShare`, with 0 of 10 messages before, and
  `large_messages_exceed_gateway_burst`.
