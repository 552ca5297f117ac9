# After a recorder's machine was suspended, no studio could stop the take

- **Found by** an independent tester (a model).
- **Symptom:** the other studios stopped, and started the take again 2 s later.
- **Cause:** the API's clock does not count a suspension, and a capture time within one was converted to its future. The recorder took
  that start for later than every stop.
- **Fix:** the conversion keeps such a time's age. The recorder also keeps its times on the process clock, which counts a suspension.
- **Test:** `ClockHistoryTest.CaptureWithinASuspensionKeepsItsAge`.
