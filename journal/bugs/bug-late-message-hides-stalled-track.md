# One late message hides a stalled track from `record`

- **Found by:** An independent tester (a model), as a regression of the fix for long bursts of cues.
- **Symptom:** A source sends 30 messages a second for 5 s, one more after 0.4 s, and then hangs while connected. The
  last 8.6 s of a take of 14 s lack the track, and `record` exits with 0. Without that message it exits with 1.
- **Likely cause:** `TrackCompleteness::is_continuous` takes one message between two pauses of over 0.3 s for a cue. So the
  more of a take is lost, the likelier it passes.
- **Fix:** That rule is undone, since a false failure loses nothing.
- **Test:** `late_message_hides_stalled_track`.
