# Replayed cues leave early

- **Found by:** An independent tester (a model).
- **Symptom:** Two cues that had left the bridge 2 s apart left it together in the replay.
- **Cause:** `TrackReplayer` does not shift the time tags of OSC bundles. They are past, so each cue leaves when it was
  sent.
- **Fix:** `replay` moves the time tags of an `osc` track by as much as the capture time. That assumes that the recorder had the clock of the space, as that of a take does. A second tester (a model) showed the error with `record` on a wrong wall clock, which is open: `KnownIssue.recorder_clock_shifts_replayed_cues`.
- **Test:** `Regression.recording.replay_sends_timed_cues_early`.
