# The opening of a piece is not heard

- **Found by:** An independent tester (a model).
- **Symptom:** `load` and `play` had the same `--at`, 4 s ahead. The first 0.24 to 0.28 s of a WAV file of 5 minutes
  were skipped.
- **Cause:** `MusicPlayer::poll_load` starts to decode at the command's time. The waiting `play` then skips the time
  that has passed.
- **Fix:** The next timed `load` is decoded up to 60 s ahead. Only a decoding that the process ended in counts as an attempt. With `--delay-ms`, the head start is only that delay less the lead, so a long piece can still lose its opening.
- **A second tester** (a model) found that the first version played an outdated file, and that a cancelled decoding delayed the next. The file's
  size and time are now compared, and one discarded decoding may run on beside the next.
- **Test:** `Regression.recording.timed_load_cuts_opening_of_piece`.
