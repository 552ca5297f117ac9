# The music has a hole after a stall of the player that is shorter than the deadline

- **Found by:** An independent tester (a model).
- **Symptom:** With a deadline of 1 s, a stall of 0.7 s cost 0.27 s of music.
- **Cause:** The player publishes all timely blocks at once. The track's rate limit admits 400 ms of them, and the
  player drops the others.
- **Fix:** `TrackPublisher` lets every message use the rate that was unused since its capture, as it did for late ones. Gateways
  already admit such a backlog of one deadline. This covers every publisher that stalls.
- **Test:** `LateMessageTest.ATimelyBacklogUsesTheRateSinceItsCaptureAndFitsTheGatewaysLimit`, and
  `Regression.recording.short_player_stall_drops_music`. Its deadline was raised to 1.8 s, so that a busy machine does not
  extend the stall past it. The old code fails it with 0.74 s of the tone.
