# A clock step in two jumps is believed

- **Found by** an independent tester (a model).
- **Symptom:** with references of 5 ms, a wall clock stepped by -150 ms and then to -9 ms. The space clock stayed 9 ms off, with a
  stated error of 5.3 ms. One step to -9 ms was covered.
- **Cause:** a jump back ended the step if its interval merely overlapped the earlier time's, which is weaker than the rule that detects a step.
- **Fix:** both use `is_continuous`.
- **Test:** `ReferenceTrackerTest.StepInTwoJumpsIsCoveredLikeOneJump`.
