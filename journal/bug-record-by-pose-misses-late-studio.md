# A recording by pose exits with 0 if a studio starts late

- **Found by:** An independent tester (a model).
- **Symptom:** A studio's gateway started after 5 s of a take of 12 s. `record --position` had 105 of its stream's 180
  frames, and exited with 0.
- **Cause:** The studio is not in the layout before, so its stream is not ranked. `CompletenessMonitor::record_ranking`
  expects a stream only from its first ranking on, as is right for one that dancers bring into view.
- **Fix:** None yet, and not attempted. The monitor would need the layout between rankings, to tell the two apart.
  `--stream` avoids the bug.
- **Test:** The expected failure `record_by_pose_misses_late_studio`.
