# A take command that was given off the air acted in every studio after `air on`

- **Found by** three independent testers (models).
- **Symptom:** an off-air `take stop` ended the other studios' take at the next `air on`, and `merge` said `complete`. An off-air
  `take start` started their recorders under its private label.
- **Cause:** the recorder merged a private command into the state that its status repeats.
- **Fix:** a private command only [overrides that state](../take-state.md) at its own recorder. What follows from it is in a second,
  private status, and a private take has no file in `on-air/`, whose name would have carried the label.
- **Tests:** `OffAirTest` in tests/sdk/test_take_state.py, `TakeStateTest.APrivate*` and `TakeConvergenceTest`.
