# A fast track stops for good after a long stall

- **Found by:** An independent tester (a model), with real processes.
- **Symptom:** The deadline is 3 s, and a track has 400 messages a second. One message arrives 2 s after its capture, and
  the next one is lost. The subscriber gets no further message, and the track stays `available`. With 100 messages a
  second it recovers. A paused gateway did not show it in 10 runs, as no message was lost.
- **Cause:** After a gap, `DataBuffer::get_release_time` waits for `last_latency_`, the latency of the last message. The
  buffer holds 512 messages and drops its oldest one before that time, so none is taken and `last_latency_` never
  changes. The wait came with 2a8920a6, after 0.3.0.
- **Fix:** No message waits while over 512 are buffered. The buffer holds 1,024, so that none is dropped before the poll.
- **Cost:** A track that is not polled holds twice as many messages.
- **Tests:** `DataSubscriberTest.AGapAfterASlowMessageDoesNotStopAFastTrack`, `fast_track_stops_after_long_stall`.
