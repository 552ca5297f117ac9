# `audio send --live` lost the first samples after a pause of its source

- **Found by:** An independent tester (a model).
- **Symptom:** Each pause of a source that writes 125 ms at a time cost the next 125 ms.
- **Cause:** The first read after a pause was dated by the count of samples, and so was past its deadline.
- **Fix:** `SampleClock` holds a read that is over 100 ms late for 40 to 80 ms, or longer (see below). Unless the source catches up meanwhile,
  the samples are new. Those of a full pipe keep their age, since the sender itself has stalled.
- **Rejected:** Waiting for the next read, as the video estimator does. After 125 ms the samples miss a remote deadline.
- **Test:** `SampleClockTest`. The case with real processes delivered 500 of 500 messages.
- **Cost:** The first messages after a pause leave 40 ms later.

## A stalled source with long writes

- **Found by:** An independent tester (a model), as a regression of the fix above.
- **Symptom:** Samples that were 1 s old got fresh capture times, if writes of 125 ms caught up at twice real time.
- **Cause:** The hold ended before the next write.
- **Fix:** It lasts at least 7/8 of the held write.
- **Test:** `SampleClockTest.LongChunksOfAStalledSourceKeepTheirAge`.
- **Cost:** After a pause, the oldest part of a long write can miss a distant viewer's deadline.
- **Remaining:** A source that catches up at under 8/7 of real time counts as paused.
