# A burst of cues made a complete take incomplete

- **Found by:** An independent tester (a model).
- **Symptom:** After 6 cues 0.25 s apart, a pause of 5 s was a gap, and `record` exited with 1.
- **Cause:** 1 s of close messages marked a track as continuous.
- **Fix:** That takes 50 messages and 2 s.
- **Test:** `TrackCompletenessTest.ABurstOfCuesDoesNotMakeATrackContinuous`.

## A longer burst

- **Symptom:** 80 cues in 4 s, a pause and one more cue also failed the take.
- **Failed attempt:** Calling a track sparse if a single message follows a pause and its runs fill under half of its time.
  [A stalled track then passed](bug-late-message-hides-stalled-track.md), so the attempt was undone. A long burst of cues
  has the same messages as a source that stalls.
- **Why no rule can tell:** A pose tracker that sends at 20 Hz for 4 s, hangs for 5 s and sends once more makes the
  same calls at the same times, with the same declaration. Idle reports come from the library, so both have them. Passing
  one take passes the other, which lacks most of its poses. `--max-gap-s` states what the operator knows.
- **Expected failure:** `record_fails_after_long_cue_burst`.
