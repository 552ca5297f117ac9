# Replayed cues leave early

- **Found by:** An independent tester (a model).
- **Symptom:** Two cues that had left the bridge 2 s apart left it together in the replay.
- **Cause:** `TrackReplayer` does not shift the time tags of OSC bundles. They are past, so each cue leaves when it was
  sent.
- **Fix:** `replay` moves the time tags of an `osc` track by as much as the capture time. That first [assumed](bug-recorder-clock-shifts-replayed-cues.md) that the recorder had the clock of the space.
- **Test:** `Regression.recording.replay_sends_timed_cues_early`.
