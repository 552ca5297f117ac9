# A late change of the ranking fails a complete take

- **Found by:** An independent tester (a model).
- **Symptom:** Takes by pose, without a fault, exited with 1 and "has no frame (still joining)". One did so in 3 of 8
  runs of 20 to 30 takes each.
- **Cause,** by reading: `CompletenessMonitor::find_missing_streams` gives a ranked stream that has no frame yet no time
  to join.
- **Fix:** None yet.
- **Test:** `late_ranking_fails_complete_recording`.
