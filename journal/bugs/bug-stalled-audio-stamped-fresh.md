# `audio send --live` dates the samples behind a stall as new

- **Found by:** An independent tester (a model).
- **Symptom:** A source that writes 125 ms at a time stalled for 1 s, and caught up at twice real time. Its samples got
  capture times up to 0.99 s too late, and were delivered past their deadline. 35 later messages were dropped without a
  gap in the sequence.
- **Likely cause:** `SampleClock::finish_hold` discards the estimator unless the next write comes within 40 ms. It came
  with the [fix for pauses](bug-live-audio-lost-after-source-gap.md). In 0.3.0 the error was 0.56 s.
- **Fix:** The hold lasts at least 7/8 of the held write.
- **Test:** `SampleClockTest.LongChunksOfAStalledSourceKeepTheirAge`. The tester's case then had an error of 0.01 s.
- **Cost:** After a pause, the oldest part of a long write can miss a distant viewer's deadline.
- **Remaining:** A source that catches up at under 8/7 of real time counts as paused.
  The first samples must be dated within the hold of 40 ms, in which such a source gains under 6 ms. A paused source
  whose first write is that much later than its next ones, which is ordinary jitter, writes at the same times. A longer
  hold only moves the limit, and delays the first samples after every pause by as much.
  `SampleClockTest.ExpectedFailureSamplesThatCatchUpSlowlyAreDatedAsNew` shows it.
