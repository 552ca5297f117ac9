# A take was complete although a site started 1.6 s late

- **Found by:** An independent tester (a model).
- **Symptom:** A line failed for about a second as a take started. The site lacked that time, and `merge` exited with 0.
- **Cause:** The merge accepted any part that began within 2 s of the cue.
- **Fix:** A part's tracks are fetched from the cue's time on, for up to 2 s. A stream that begins over 0.5 s after the
  cue, because the part did, has a gap.
- **Test:** `TakeReportTest.ALateCueIsAGapUnlessTheCacheSuppliesTheFrames` and
  `test_a_late_recorder_has_the_messages_since_the_cue_or_a_gap`.
