# A refused music command has no `/viewcast/error`

- **Found by:** An independent tester (a model).
- **Symptom:** A bundle loaded a piece that does not exist, and played. The previous piece played, and the bridge
  reported no error.
- **Cause:** `MusicPlayer::complete_request` clears the error before a status has carried it.
- **Fix:** A success clears an error only after a status has carried it. Of two errors between two statuses, only the second has its text sent.
- **Test:** `Regression.recording.next_music_command_hides_refusal`.
