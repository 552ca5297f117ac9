# A camera without key frames is blamed on the viewer's network

- **Found by:** An independent tester (a model).
- **Symptom:** A viewer waited for the key frame of a camera that ignores requests. The only problem was
  `viewer_losing_frames` at the viewer's site, with the remedy "check the viewer's Wi-Fi or cable". A camera that
  skipped 70% of its ticks gave the same problem.
- **Cause:** The gateway counts the stream as granted, and `check_viewer` in `site_diagnosis.cpp` attributes all missing
  quality of granted streams to the viewer.
- **Fix:** The camera's gateway reports key frame requests that stay unanswered for 2.5 s, and the share of time that
  skipped ticks leave without a frame. They give the warnings `keyframe_overdue` and `camera_skipping` at its site. A
  viewer is blamed only for the loss that they cannot explain. A source of 0.3.0 reports neither.
- **Test:** `missing_keyframes_blamed_on_viewer` and
  `SpaceMonitor.BlamesTheCameraAndNotTheViewerForFramesThatItDoesNotSend`. `camera_service_test.cpp` tests both
  measurements.
