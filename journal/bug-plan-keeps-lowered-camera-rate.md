# `plan` simulates a rate that the operator has lowered

- **Found by:** An independent tester (a model).
- **Symptom:** Four cameras that ignore their advice were lowered from 4.8 to 1 Mbps, behind an uplink of 6 Mbps. The
  viewer's quality was 1.0, and `plan` gave 0.48 for the present space.
- **Cause:** `EncoderAdvisor::get_unadvised_rate` counts any rate of 0.5 to 1.25 times the advice as following it, and
  `highest_rate` never expires. This came with the fix of
  [bug-plan-ignores-advised-rates](bug-plan-ignores-advised-rates.md).
- **Fix:** None yet, and not attempted.
- **Test:** The expected failure `plan_keeps_lowered_camera_rate`.
