# A video was empty after a stage had moved

- **Found by:** An independent tester (a model).
- **Symptom:** `export --stage` showed bare floor, with exit code 0.
- **Cause:** The view came from the first layout.
- **Fix:** The view follows the layout of each instant.
- **Test:** `test_the_view_follows_a_stage_that_moves` in Sdk.exports.
