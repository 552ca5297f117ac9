# A recording by pose exits with 0 after a camera dies

- **Found by:** An independent tester (a model).
- **Symptom:** `record --position` ranked two cameras of a studio, and one was killed after 3 s of a take of 10 s. The
  file had 44 of its 150 frames, and the command exited with 0 and named no gap. Release 0.3.0 also exits with 0.
- **Cause:** The coverage ranker drops an `offline` stream while its site has a live one
  (bug-dead-cameras-keep-their-ranks.md). `CompletenessMonitor::record_ranking` takes every stream that leaves the
  ranking and stays in the layout for one that the viewpoint no longer needs, and stops measuring its gap.
- **Fix:** `record` reads which streams the ranker avoids. Such a stream stays expected while it is
  offline. The events do not tell, because the stream leaves the ranking before it is refused.
- **Second fix:** The first one required a frame, so a top camera that never published still left the exit code 0
  (`record_by_pose_misses_absent_camera`). Now a broken camera fails each take that ranks it, also with a substitute.
- **Test:** `CompletenessMonitorTest.ARecordedStreamThatTheViewpointAvoidsHasAGapWhileItIsOffline`, and the case
  `record_by_pose_misses_dead_camera`.
