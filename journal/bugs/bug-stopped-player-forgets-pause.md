# A restarted player plays, although it had confirmed `pause`

- **Found by:** An independent tester (a model).
- **Symptom:** SIGTERM followed `play` and `pause` at once. The restarted player played.
- **Cause:** `MusicServer` handles no signal, so a stop equals a crash, and the last state is not stored.
- **Fix:** SIGINT, SIGTERM and SIGHUP end the process only after a last store. A first version returned from the loop instead, and so waited for a running decoder.
- **Test:** `Regression.recording.stopped_player_forgets_pause`.
