# A restarted player drops all its waiting commands

- **Found by:** An independent tester (a model).
- **Symptom:** After the loaded piece was renamed and the player restarted, two commands that waited for another piece
  were gone. Only the log had a warning.
- **Cause:** `MusicPlayer::restore_snapshot` throws for the piece before it restores the requests. `list_pieces` does
  not normalize paths.
- **Fix:** A piece that is gone is an error of the status, and the commands are restored anyway. Stored paths are matched by the file that they name.
- **A second tester** (a model) found that a waiting `play` then started the only piece left. Unloading that piece broke
  `serve` with another single file, so the commands before the next `load` are dropped and counted instead.
- **Test:** `Regression.recording.player_restart_drops_waiting_commands`.
