# Bug: repaired frames dropped without count

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** An intra-coded camera's link to its gateway is down for OUTAGE_MS, well within the deadline of
  DEADLINE_MS.
- **How it showed.** The test expected no loss, or counted drops; got 9 lost, 0 counted.
- **Cause.** A new frame overtakes the repairs, and `frame_queue.cpp` calls each lower sequence a duplicate,
  which `stream_buffer.cpp` does not count.
- **Fix.** The queue remembers the last 256 arrivals, so it tells a copy from an overtaken frame. The latter is counted
  as overtaken or late. It is still dropped, because instants are in order.
- **Test.** `PlayoutTest.CountsEachFrameOnceThatArrivesAfterALaterOneWasDelivered`.
- **Remaining.** The frames are still lost: 5 of 225 after an outage of 1.5 s with a deadline of 5 s
  (`repaired_frames_are_overtaken`). Playout would have to hold an intra-coded frame behind a gap in its sequence until
  the gap's deadline. Each frame that is never repaired would then freeze the view for that long. Not tried.
