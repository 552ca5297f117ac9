# A late change of the ranking fails a complete take

- **Found by:** An independent tester (a model).
- **Symptom:** Takes by pose, without a fault, exited with 1 and "has no frame (still joining)". One did so in 3 of 8
  runs of 20 to 30 takes each.
- **Cause:** `CompletenessMonitor::find_missing_streams` gives a ranked stream that has no frame yet no time
  to join.
- **Fix:** A stream that a change of the ranking added in the last second needs no frame, unless it was refused or the
  whole take is empty.
- **Tests:** `MovingDancerTest.AStreamThatIsRankedJustBeforeTheEndMayStillBeJoining`, and the case
  `late_ranking_fails_complete_recording`.
