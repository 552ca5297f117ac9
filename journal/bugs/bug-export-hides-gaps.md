# `export` hid gaps and the end of the take

- **Found by:** An independent tester (a model).
- **Symptom:** An export within a power cut showed an empty stage without a word. One past the end said that it had no
  audio. By the source, a selection that ended within a gap was also shortened.
- **Cause:** `export` did not read the take's report, and took its length from the last selected item.
- **Fix:** It prints the gaps that affect its output, and the end. The length comes from the selection. Gaps leave the
  exit code at 0, since the output equals the take and `merge` has already failed for them.
- **Test:** `test_an_export_names_the_gaps_that_it_covers_and_keeps_their_time` and
  `test_an_export_past_the_end_states_the_end` in Sdk.exports.
