# The opening of a piece is not heard

- **Found by:** An independent tester (a model).
- **Symptom:** `load` and `play` had the same `--at`, 4 s ahead. The first 0.24 to 0.28 s of a WAV file of 5 minutes
  were skipped.
- **Cause:** `MusicPlayer::poll_load` starts to decode at the command's time. The waiting `play` then skips the time
  that has passed.
- **Fix:** Open.
- **Test:** `KnownIssue.timed_load_cuts_opening_of_piece`.
