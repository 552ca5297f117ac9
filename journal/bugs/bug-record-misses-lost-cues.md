# A take that lost half of its cues was reported as complete

- **Found by:** An independent tester (a model).
- **Symptom:** `record` exited with 0 after an outage of 8 s at the start, or before a publisher's restart.
- **Cause:** Each message erased the outage before it, and a track had no state before its first message.
- **Fix:** An outage counts unless consecutive messages of one epoch enclose it. The time before a track was listed
  counts if its first recorded sequence is above 1.
- **Test:** `TrackCompletenessTest.AnOutageBeforeTheFirstCueIsAGap` and `AnOutageBeforeARestartIsAGap`.
