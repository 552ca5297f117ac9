# A replay far from its gateway delivers nothing, and exits with 0

- **Found by:** An independent tester (a model).
- **Symptom:** With 160 or 170 ms each way between `replay` and its gateway, a viewer at that gateway got no frame, with
  `clock_error`, and a subscriber got no message. `replay` exited with 0. With 80 ms, everything arrived.
- **Cause:** The delay and the publisher's clock error, half the round trip each, exceed the deadline together. `replay`
  checked only that its gateway answers.
- **Fix:** `replay` exits with 1 if that sum exceeds the deadline. In single runs, all frames arrived with exit code 0 at 80
  to 148 ms, and none with exit code 1 at 152 to 200 ms.
- **Tests:** `SessionLossDetectorTest.APublicationIsLostIfTheGatewayIsTooDistantForTheDeadline`, and the case
  `distant_replay_delivers_nothing`.
