# `record` exits with 0 without a new track's first cue

- **Found by:** An independent tester (a model).
- **Symptom:** A cue track started at another site during a take with a wildcard. The first of its two cues preceded the
  subscription, and was not delivered. `record` printed "1 messages, 0 lost", and exited with 0.
- **Cause:** `TrackCompleteness::record_idle_report` assumes that the messages before a track's first report precede the
  recording, also for a track that was first listed during it. `record_message` counts them only from the second
  recorded message on.
- **Fix:** None yet, and not attempted.
- **Test:** The expected failure `record_misses_first_cue_of_new_track`.
