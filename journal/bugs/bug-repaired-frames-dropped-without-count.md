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
- **The loss itself.** The frames were still lost: 5 of 225 after an outage of 1.5 s with a deadline of 5 s. A trace
  showed that they never reached the viewer: `SentHistory` forgot packets after 1.2 s, so their loss report repaired
  nothing. It now keeps them while their frame can meet the deadline.
- **Overtaking.** Playout also
  waited for the predecessor of a dependent frame, but not of a key frame. It now waits whenever a frame of the gap has
  not arrived, and the gap's first frame can still meet the deadline. The limit on stalls, 170 ms, bounds that wait.
- **Failed attempt.** That wait alone left the case at 220 of 225 frames.
- **Cost.** The instant after a frame that is lost for good comes up to 170 ms later.
- **Remaining.** Repairs are still overtaken if they trail by over 170 ms, or if the outage outlasts the deadline. A
  viewer cannot tell a frame under repair from one that was dropped upstream, so a longer wait would stall the render
  after each such drop, which `PlayoutTest.WaitsOnlyBrieflyForALostFrameDespiteALongDeadline` forbids. A fix needs each
  hop to announce its pending repairs; that was not tried. The expected failure is `PlayoutTest.ExpectedFailureDrops*`.
- **Failed attempt at the remainder.** `ReleaseTimer::get_release_limit` waited for a gap until its first frame's
  deadline. The expected failure then dropped no frame, but one frame that was lost for good held back all later ones,
  which failed `WaitsOnlyBrieflyForALostFrameDespiteALongDeadline`. With a deadline of 5 s, that wait also exceeds the
  1 s in which a stream must be delivered or refused. Playout sees only a gap in both tests until the repairs arrive, so
  no rule of the viewer alone can serve both. The change was undone.
- **Tests.** `repaired_frames_are_overtaken`, `PlayoutTest.DeliversRepairedFramesThatALaterOneHasOvertaken`.
