# A wrong clock of the recording machine shifted replayed cues

- **Found by:** An independent tester (a model), in [the fix of replayed time tags](bug-replay-sends-timed-cues-early.md).
- **Symptom:** `record` ran with a wall clock that was 3 s behind. In the replay, a timed cue left 3 s late.
- **Cause:** `replay` subtracted a time on the recorder's clock from a time tag, which is on the clock of the space.
- **Fix:** A cue's `publish_time` is on the clock of the space, and `replay` subtracts that. It was a copy of `log_time`, so earlier
  files replay as before. A space without a time reference has no such clock, and still depends on its machines' clocks.
- **Not chosen:** Writing the whole file on the clock of the space would delay the start of `record`, or step its times.
- **Test:** `Regression.recording.recorder_clock_shifts_replayed_cues`.
