# A burst of cues made a complete take incomplete

- **Found by:** An independent tester (a model).
- **Symptom:** After 6 cues 0.25 s apart, a pause of 5 s was a gap, and `record` exited with 1.
- **Cause:** 1 s of close messages marked a track as continuous.
- **Fix:** That takes 50 messages and 2 s. A longer burst cannot be told from a continuous source that stalls, and still
  counts as one.
- **Test:** `TrackCompletenessTest.ABurstOfCuesDoesNotMakeATrackContinuous`.
- **Expected failure for the open part:** `record_fails_after_long_cue_burst`.
