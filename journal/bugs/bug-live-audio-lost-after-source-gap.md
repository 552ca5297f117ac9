# `audio send --live` lost the first samples after a pause of its source

- **Found by:** An independent tester (a model).
- **Symptom:** Each pause of a source that writes 125 ms at a time cost the next 125 ms.
- **Cause:** The first read after a pause was dated by the count of samples, and so was past its deadline.
- **Fix:** `SampleClock` holds a read that is over 100 ms late for 40 to 80 ms, or [longer](bug-stalled-audio-stamped-fresh.md). Unless the source catches up meanwhile,
  the samples are new. Those of a full pipe keep their age, since the sender itself has stalled.
- **Rejected:** Waiting for the next read, as the video estimator does. After 125 ms the samples miss a remote deadline.
- **Test:** `SampleClockTest`. The case with real processes delivered 500 of 500 messages.
- **Cost:** The first messages after a pause leave 40 ms later.
