# `music play --at 20:00` was refused with a numeric range

- **Found by:** An independent tester (a model).
- **Symptom:** The message did not say what `--at` takes.
- **Cause:** It was the option parser's generic text.
- **Fix:** The message names seconds since 1970, and the `date` command for a time of day.
- **Test:** Sdk.music.
