# A slower camera that trails by over 170 ms is never delivered

Found by an independent tester (a model). Release 0.3.0 has it too.

**Symptom.** A camera of 3.75 fps or less publishes 200 ms after capture, of a deadline of 300 ms, beside a prompt camera
of 15 fps. The viewer gets none of its frames, even as the top rank, and is told `no_frames` although every frame arrives
in time. The other stream's instants still wait 170 ms for it. At 5 fps and more, all frames are delivered.

- **Cause.** An instant waits at most 170 ms beyond its turn, and relies on further ticks to add to that. Between the
  slower camera's captures the instants caught up, so the wait never accumulated.
- **Fix.** Between its captures, instants keep the camera's latency less 85 ms. The real-process case got 30 of 30
  frames.
- **Test.** `SlowerCameraTest.DeliversEveryFrameOfOneThatTrailsByMostOfTheDeadline` and
  `LosesOneFrameOfOneThatBeginsToTrail`, which failed before the fix. It replaces the real-process case, which also
  passes with the fix.
- **Cost.** That latency, for the other streams of such a view.
