# A replay far from its gateway delivers nothing, and exits with 0

- **Found by:** An independent tester (a model).
- **Symptom:** With 160 or 170 ms each way between `replay` and its gateway, a viewer at that gateway got no frame, with
  `clock_error`, and a subscriber got no message. `replay` exited with 0. With 80 ms, everything arrived.
- **Cause:** Not confirmed. The delay and the publisher's clock error, about half the round trip each, probably exceed
  the deadline together, and `replay` checks only that its gateway answers.
- **Fix:** None was tried.
- **Test:** The case `distant_replay_delivers_nothing`, which is expected to fail.
