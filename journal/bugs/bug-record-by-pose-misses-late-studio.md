# A recording by pose exits with 0 if a studio starts late

- **Found by:** An independent tester (a model).
- **Symptom:** A studio's gateway started after 5 s of a take of 12 s. `record --position` had 105 of its stream's 180
  frames, and exited with 0.
- **Cause:** The studio is not in the layout before, so its stream is not ranked. `CompletenessMonitor::record_ranking`
  expects a stream only from its first ranking on, as is right for one that dancers bring into view.
- **Fix:** The monitor reads the layout every 100 ms. A stream that is ranked within 1 s of its camera's entry into the
  layout is expected for all the time that the layout lacked it. One that enters out of view is expected from its
  ranking on, as before.
- **Limit:** The recorder cannot know a studio that is never in the layout; `--stream` requires it. Nor can it know where
  an absent studio's dancers stood, so it judges by their first second.
- **Tests:** `CompletenessMonitorTest.AStreamThatIsRankedWhenItsSite*` and `AStreamWhoseSiteEntersTheLayout*`, and the
  case `record_by_pose_misses_late_studio`. `ARecordedStreamThatTheViewpointAvoidsHasAGapWhileItIsOffline` now gives its
  layout at 0 s, since the fixture's empty one made it a late studio.
