# Bug: a faster pipe breaks a top rank of 24 fps

- **Found by** an independent tester (a model). It was not tried on 0.3.0.
- **Trigger.** A camera of 20, 24 or 25 fps selects its exposures. The view also has an inter-coded stream that publishes
  every frame of a 30 fps sensor. There is no fault, and both sync scopes have it.
- **How it showed.** At 24 fps the top rank got 40 to 52 of 150 frames in 4 of 4 runs. Alone, or at 30 fps, it got 149
  or 150. At 25 fps it depends on the cameras' phases.
- **Cause** (by reading; the viewer counts the frames as overtaken). The selected exposures are 42 or 83 ms apart.
  `StreamBuffer::can_have_captured` expects the next one a whole period later. The instant leaves without an early
  frame, whose loss breaks the chain.
- **Fix.** Playout expects the next capture after the shortest interval of the last second. The faster stream's
  instants within a long interval therefore await the camera's next frame.
- **Incomplete attempt.** That alone left the faster stream with losses. `blocks_next_capture` also predicted the next
  capture from the period, and skipped ticks for it. It now uses the queued frame, or the shortest interval.
- **Still open,** with sync scope `space`, in the unit test's harness:
  - Two exposures can fall into one tick. A 28 fps sensor beside a 25 fps pipe fails in 6 of 42 timings, with 129 of 180
    frames in one of them. The committed sweep omits that sensor.
  - Without time references, the top rank fails in 12 of 42 timings at 24 beside 30 fps, with at least 145 of 180
    frames, and in 2 at 16 beside 25 fps. All 42 failed before. The pipe loses frames in most timings, as before.
  - By reading, in either scope: a short interval that is rarer than one a second, as at 29.97 fps, is not expected.
- **Test.** `faster_pipe_breaks_24_fps_top_rank`, and
  `MixedRateSweepTest.SelectedExposuresLoseNoFrameBesideAFasterInterCodedStream`.
