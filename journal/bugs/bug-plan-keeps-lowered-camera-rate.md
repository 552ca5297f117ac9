# `plan` simulates a rate that the operator has lowered

- **Found by:** An independent tester (a model).
- **Symptom:** Four cameras that ignore their advice were lowered from 4.8 to 1 Mbps, behind an uplink of 6 Mbps. The
  viewer's quality was 1.0, and `plan` gave 0.48 for the present space.
- **Cause:** `EncoderAdvisor::get_unadvised_rate` counts any rate of 0.5 to 1.25 times the advice as following it, and
  `highest_rate` never expires. This came with the fix of
  [bug-plan-ignores-advised-rates](bug-plan-ignores-advised-rates.md).
- **Fix:** `highest_rate` returns to the present rate once that has been independent of the advice for 3 s: the camera
  exceeds the advice without slowing down, or the advice is absent or allows `highest_rate`. A camera whose own rate is
  lowered while it follows a still lower advice shows no change, and keeps its earlier rate in the plan.
- **Test:** `plan_keeps_lowered_camera_rate` and `SpaceRecording.TakesThePresentRateOfACameraThatTheOperatorHasLowered`.
