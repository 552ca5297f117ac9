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
- **Two exposures in one tick.** A 28 fps sensor beside a 25 fps pipe failed in 6 of 42 timings, and 24 beside 20 fps in
  all. `Synchronizer::get_position` now leaves the second exposure for the next instant, and neither fails. In 6,048
  combinations of rates and timings, the top rank lost 6,819 frames instead of 38,133, and more in none. As the lower
  rank, the camera lost 82,410 instead of 90,783, and up to 14 more in 33 combinations. With a third camera or without
  time references, up to 69 combinations were worse for a stream, and 16 streams in all had lost nothing before.
- **Still open,** with sync scope `space`, in the unit test's harness:
  - A 29 fps sensor beside a 25 fps pipe fails in 14 of 42 timings (`MixedRateSweepTest.ExpectedFailure*`), probably for
    the last reason below.
  - Without time references, the top rank fails in 12 of 42 timings at 24 beside 30 fps, with at least 145 of 180
    frames, and in 2 at 16 beside 25 fps. All 42 failed before. The pipe loses frames in most timings, as before.
  - By reading, in either scope: a short interval that is rarer than one a second, as at 29.97 fps, is not expected.
- **Test.** `faster_pipe_breaks_24_fps_top_rank`, and
  `MixedRateSweepTest.SelectedExposuresLoseNoFrameBesideAFasterInterCodedStream`.
