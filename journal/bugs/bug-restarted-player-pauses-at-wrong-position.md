# A restarted player is paused at a later position

- **Found by:** An independent tester (a model).
- **Symptom:** The player was down at the times of `load`, `play` and, 0.5 s later, `pause`. It came back paused at 2.3
  s.
- **Cause:** `restore_snapshot` passes all three times while the piece loads. `play` then skips to the present, and
  `pause` stays there.
- **Fix:** Late commands apply in order, each at its own time, and the playhead catches up between them.
- **Test:** `Regression.recording.restarted_player_pauses_at_wrong_position`.
