# `camera_skipping` understates its cost

- **Found by:** An independent tester (a model). It came with the
  [fix for uneven intervals](bug-uneven-camera-reported-as-frame-loss.md).
- **Symptom:** A camera had "no frame for 35% of the time", and its only viewer "loses 7% of its view", or nothing.
- **Cause:** The cost was limited to the loss that the viewer reports, which no longer counts skipped ticks.
- **Fix:** The cost of a delivered stream follows from the camera's skipped share.
- **Tests:** `SpaceMonitor.CountsTheCostOfSkippedTicksThatTheViewerDoesNotReport` and
  `skipping_camera_cost_is_understated`.
