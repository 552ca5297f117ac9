# `take stop` and the page confirmed a take whose recorder had crashed

- **Found by:** Two independent testers (models), with the commands and with the director's page.
- **Symptom:** A recorder was down for 6 s of a take. `status`, `stop` and the page showed no problem, and only `merge`
  listed the gap.
- **Cause:** The status listed the gaps of the newest part, and did not compare that part with the start cue.
- **Fix:** The status comes from `make_take_report`, as the merge does. A recorder that does not rejoin a take reports
  it from a marker file, and the commands compare the sites' takes.
- **Test:** `TakeReportTest.TheStatusOfARestartedRecorderHasAGap`, `SpaceVerdictTest` and
  `TakeVerdictTest.ATakeIsCompleteAndConfirmedExactlyIfTheDisksHoldItsFrames`.
