# A disk error of a take that `start` ended was reported nowhere

- **Found by:** An independent tester (a model).
- **Symptom:** `fdatasync` failed while the take finished. Every command exited with 0, and the log lacked the error.
- **Cause:** The recorder removed the ended part without reading its problem.
- **Fix:** The status names the problem of every take since the previous stop.
- **Test:** `SpaceVerdictTest.TheProblemOfAnEarlierTakeFailsEveryCommandButStart` and
  `TakeVerdictTest.ATakeIsCompleteAndConfirmedExactlyIfTheDisksHoldItsFrames`.
