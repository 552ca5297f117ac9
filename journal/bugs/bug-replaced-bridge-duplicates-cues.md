# A program gets each cue twice

- **Found by:** An independent tester (a model).
- **Symptom:** A second bridge started with the first one's credentials and destination. The first kept running, and a
  cue arrived twice.
- **Cause:** A bridge learns of its replacement only when it publishes. `ConnectionLog::record_state` checks that only
  for a camera.
- **Fix:** Each turn checks for the replacement. The bridge then exits with 1, and counts its waiting cues, which a successor on another machine does not have.
- **Test:** `Regression.recording.replaced_bridge_duplicates_cues`.
