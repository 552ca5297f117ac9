# A program gets each cue twice

- **Found by:** An independent tester (a model).
- **Symptom:** A second bridge started with the first one's credentials and destination. The first kept running, and a
  cue arrived twice.
- **Cause:** A bridge learns of its replacement only when it publishes. `ConnectionLog::record_state` checks that only
  for a camera.
- **Fix:** Open.
- **Test:** `KnownIssue.replaced_bridge_duplicates_cues`.
