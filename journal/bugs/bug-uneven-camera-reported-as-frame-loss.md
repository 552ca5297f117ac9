# A camera with uneven intervals is reported as a viewer's frame loss

- **Found by:** An independent tester (a model).
- **Symptom:** A viewer got every frame of a 9 fps pipe in a space of 15 fps. The status gave a quality of 0.64, and
  `viewer_losing_frames`. A camera that publishes two of every four ticks caused that warning too.
- **Cause:** `QualityMeter` counted each frame for `StreamBuffer::get_period`, which is at most the shortest recent
  interval: here one tick.
- **Fix:** A frame counts for the mean period that the source's gateway measures, which later losses do not lengthen.
- **Cost:** Viewers of 0.3.0 still count skipped ticks as lost, so the diagnosis still subtracts a camera's skipped
  share. By reading, while a camera has the warning `camera_skipping`, a viewer's real loss must exceed that share by 0.3
  to get a warning of its own.
- **Test:** `ViewerCoreTest.ReportsOnlyTheLostFramesOfACameraWithUnevenIntervals`.
