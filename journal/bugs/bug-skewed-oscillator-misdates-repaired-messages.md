# A message that was fetched late had a capture time outside its stated error

- **Found by:** An independent tester (a model).
- **Symptom:** With an oscillator of 100 ppm and a cut of 59 s, the error was 5.4 ms, and its stated bound 1.0 ms.
- **Cause:** `ClockHistory` dropped all but 512 samples, which can span only 2 s, and gave older times the oldest offset.
- **Fix:** Older samples are thinned to one for each 50 us by which the offset changes. 8,192 of them span over an hour at 100 ppm.
- **Cost:** Up to 200 kB in each process.
- **Tests:** `skewed_oscillator_misdates_repaired_messages` and `ClockHistoryTest.ConvertsTheTimesOfALongOutage`.
