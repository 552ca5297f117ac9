# A late studio outside the view fails a complete recording by pose

- **Found by:** An independent tester (a model), who reviewed the
  [fix for late studios](bug-record-by-pose-misses-late-studio.md).
- **Symptom:** A studio started during `record --position`, with its tracked dancer behind the viewpoint. The take had
  all 180 frames of its view, and the command exited with 1: "b/0 has a gap of 4.1 s".
- **Cause:** The studio's layout arrives before its track `dancers`, so its configured positions rank it for a moment.
  `CompletenessMonitor::get_request_time` then expects the stream from the start of the take.
- **Fix:** A stream that leaves the ranking within 1 s of its entry into the layout was not expected, unless it is
  offline.
  camera entered the layout.
- **Test:** `CompletenessMonitorTest`, and the case `record_by_pose_blames_studio_out_of_view`.
