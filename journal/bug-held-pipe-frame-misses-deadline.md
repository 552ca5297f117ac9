# A pipe's frame expires while the camera holds it

- **Found by:** An independent tester (a model). It came with `BurstSpacer`.
- **Symptom:** A pipe without timestamps skipped ten exposures. With 30 ms left to the deadline, a viewer lost 34 of 210
  inter-coded frames, and 0.3.0 none. With 50 ms left, it lost none.
- **Cause:** `BurstSpacer` holds the first frame after a gap for up to 40 ms, and does not know the viewers' latency.
- **Fix:** None tried. The hold stays, because without it late frames are lost at any latency: 360 of 420 frames
  instead of none, if each key frame of a 30 fps pipe is 43 ms late.
- **Test:** `held_pipe_frame_misses_deadline`.
