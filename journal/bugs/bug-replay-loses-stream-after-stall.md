# Bug: replay loses a stream after a stall

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Trigger.** `replay` publishes a take without tracks, and is paused once for 0.5 s. The take's only key frame is its
  first, as with the manual's encoder settings.
- **How it showed.** A viewer got 50 of 180 frames, none after the pause. `replay` exited with 0. With a track in the
  take, pauses of 0.5 and 3 s lost nothing.
- **Likely cause.** `wait_for_instant` in `replay_recording.cpp` returns the tick that was taken before the stall. That
  frame is past its deadline and is dropped, and every later one depends on it.
- **Fix.** A tick that is over 50 ms old is replaced by the next one.
- **Test.** `ReplayTest.test_a_stall_longer_than_the_deadline_does_not_end_a_take_without_tracks`. The tester's case got
  180 of 180 frames.

## Several streams

- **Found by** the developer of that fix (a model).
- **How it showed.** After a stall of 3 s, a viewer lost the rest of some of four streams in two runs of three.
- **Cause.** It no longer expected the silent streams, so the first one to resume overtook the others' next frames. A
  replay cannot repair that, because those frames are no key frames.
- **Fix.** When a chain continues after a pause, `ReleaseTimer` waits for the inter-coded streams that stopped with it.
  Six runs then lost nothing.
- **Test.** `PlayoutTest.InterCodedStreamsThatResumeTogetherKeepTheirChains`.
- **Cost.** That one instant waits up to 170 ms, within its deadline, if the others do not resume.
