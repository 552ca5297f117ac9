# A program gets each cue twice

- **Found by:** An independent tester (a model).
- **Symptom:** A second bridge started with the first one's credentials and destination. The first kept running, and a
  cue arrived twice.
- **Cause:** A bridge learns of its replacement only when it publishes. `ConnectionLog::record_state` checks that only
  for a camera.
- **Fix:** Open. One was undone: the bridge exited when it was replaced. A second tester (a model) showed that this lost its waiting
  cues, and that a `replay` onto the track ended the site's bridge. The bridge knows neither what replaced it nor that program's
  destinations. `Regression.recording.replay_of_cues_ends_bridge` and `replaced_bridge_loses_timed_cues` guard both.
- **Test:** `KnownIssue.replaced_bridge_duplicates_cues`.
