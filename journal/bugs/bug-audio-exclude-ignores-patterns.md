# `audio receive --exclude` ignored patterns

- **Found by:** An independent tester (a model).
- **Symptom:** `--exclude a/*` and `--exclude music` had no effect, and gave no error.
- **Cause:** The values were compared as literal names, unchecked.
- **Fix:** They are patterns, and a malformed one gives exit code 2.
- **Test:** `tests/sdk/test_audio_exclusion.py`.
