# A pipe's frame expires while the camera holds it

- **Found by:** An independent tester (a model). It came with `BurstSpacer`.
- **Symptom:** A pipe without timestamps skipped ten exposures. With 30 ms left to the deadline, a viewer lost 34 of 210
  inter-coded frames, and 0.3.0 none. With 50 ms left, it lost none.
- **Cause:** `BurstSpacer` holds the first frame after a gap for up to 40 ms, and does not know the viewers' latency.
- **Partial fix:** The hold stops after two holds without a successor, or eight once there has been a burst, and resumes
  after the next burst. That alone left 3 of 210 frames lost, at the first two gaps. A frame is also not held if under
  10 ms would remain to the space's deadline, and none is lost.
- **Cost:** The burst that resumes the hold keeps its arrival times, and can break the chain as in 0.3.0.
- **Open:** The remaining holds can still expire a frame for a distant viewer, or for one with a shorter deadline.
  Removing the hold is worse, because late frames are then lost at any latency: 360 of 420 frames instead of none, if
  each key frame of a 30 fps pipe is 43 ms late. Starting without it would leave every pipe's first burst uncorrected.
- **Tests:** `BurstSpacerTest.StopsHolding*`, `.ResumesHoldingAfterABurst` and `.HoldsNoFrameThatWouldMissItsDeadline`.
  `held_pipe_frame_misses_deadline` and `first_held_pipe_frames_miss_deadline` lose no frame, but stay intermittent,
  because a loaded machine can use up their 30 ms. `held_pipe_frame_misses_viewer_deadline` shows what is open.
