# The music has a hole after a stall of the player that is shorter than the deadline

- **Found by:** An independent tester (a model).
- **Symptom:** With a deadline of 1 s, a stall of 0.7 s cost 0.27 s of music.
- **Cause:** The player publishes all timely blocks at once. The track's rate limit admits 400 ms of them, and the
  player drops the others.
- **Fix:** Open.
- **Test:** `KnownIssue.short_player_stall_drops_music`.
