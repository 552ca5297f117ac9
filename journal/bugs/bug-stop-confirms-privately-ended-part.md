# `take stop` confirmed a take that one studio had left off the air

- **Found by:** An independent tester (a model).
- **Symptom:** A studio stopped its part off the air, and the others recorded on. After the take and `air on`, `take
  stop` and `take status` exited with 0, and `merge` with 1.
- **Cause:** The recorder judged only its own part, which had ended without a gap.
- **Fix:** It reports a problem once another site's status names that take after the private command.
- **Test:** `Sdk.take_state`, `test_a_private_stop_ends_no_other_part_and_its_recorder_rejoins_on_the_air`.
