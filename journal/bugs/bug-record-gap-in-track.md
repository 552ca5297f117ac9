# A recording that lost its music exited with 0

- **Found by:** An independent tester (a model).
- **Symptom:** A 10 s outage of the line gave "519 lost" and exit code 0.
- **Cause:** Only a pattern without any message failed the recording.
- **Fix:** Continuous tracks are judged by their capture times. The same rule would fail every track of cues, so sparse
  tracks are judged by sequence numbers and availability.
- **Test:** `TrackCompletenessTest`.
