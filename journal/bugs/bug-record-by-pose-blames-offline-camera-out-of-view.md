# An offline camera outside the view fails a complete recording by pose

- **Found by:** An independent tester (a model).
- **Symptom:** A studio's camera never started, and its tracked dancer was behind the viewpoint. The take had all 180
  frames of its view, and `record --position` exited with 1: "b/0 has no frame (offline)".
- **Cause:** The configured positions rank the camera until the track `dancers` arrives, and the gateway reports it as
  offline meanwhile. `CompletenessMonitor` kept every offline stream expected, whatever removed it from the ranking. The
  same applied if a camera stopped just before its dancer left the view.
- **Fix:** The ranker drops an offline stream only in favour of another one of its site. So an omitted offline stream is
  expected only while the ranking has a stream of its site, also after that site has returned into view.
- **Tests:** `OfflineCameraTest`, and the case `record_by_pose_blames_offline_camera_out_of_view`.
  `ARecordedStreamThatTheViewpointAvoidsHasAGapWhileItIsOffline` keeps its expectations, and now ranks a substitute, as
  the ranker does. Without one, its input was that of this bug.
