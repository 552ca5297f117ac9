# `take stop` returned while the previous take was not on the disk

- **Found by:** An independent tester (a model).
- **Symptom:** With a slow disk, `start` ended one take and `stop` the next. Both exited with 0, and the first take lost
  5 s when the recorder was killed.
- **Cause:** Only the last part supplied the status.
- **Fix:** The status is `finishing` until every part has ended, and a command waits for up to 80 s for a recorder that
  reports that.
- **Test:** `TakeVerdictTest.ATakeIsCompleteAndConfirmedExactlyIfTheDisksHoldItsFrames`.
