# Bug: a faster pipe breaks a top rank of 24 fps

- **Found by** an independent tester (a model). It was not tried on 0.3.0.
- **Trigger.** A camera of 20, 24 or 25 fps selects its exposures. The view also has an inter-coded stream that publishes
  every frame of a 30 fps sensor. There is no fault, and both sync scopes have it.
- **How it showed.** At 24 fps the top rank got 40 to 52 of 150 frames in 4 of 4 runs. Alone, or at 30 fps, it got 149
  or 150. At 25 fps it depends on the cameras' phases.
- **Cause** (by reading; the viewer counts the frames as overtaken). The selected exposures are 42 or 83 ms apart.
  `StreamBuffer::can_have_captured` expects the next one a whole period later. The instant leaves without an early
  frame, whose loss breaks the chain.
- **Fix.** None yet.
- **Test.** `faster_pipe_breaks_24_fps_top_rank`.
