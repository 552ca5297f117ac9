# Replaying a take stopped the take that was being recorded

- **Found by** an independent tester (a model).
- **Symptom:** a take that was stopped over OSC was replayed with its `cues` track, and every recorder stopped.
- **Cause:** that track holds the bridge's stop command, and `replay` published it as a new one.
- **Fix:** `replay` omits commands and statuses on the tracks that recorders obey. Omitting them while recording would not have
  covered the stored takes.
- **Test:** `test_replay_omits_the_commands_of_takes` in tests/sdk/test_take_state.py.
