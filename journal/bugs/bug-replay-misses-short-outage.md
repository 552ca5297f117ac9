# `replay` exits with 0 after an outage of about a second

- **Found by:** An independent tester (a model), in a review of [the previous fix](bug-replay-ignores-lost-session.md).
- **Symptom:** With the only gateway paused for 0.6 and 1.1 s, 111 and 104 of 120 frames arrived. A pause of 0.6 s cost
  17 of a track's 391 messages.
- **Cause:** `replay` counted from the loss of the session. A camera keeps that through 1 s of silence, and a track
  through 450 ms.
- **Fix:** A payload also counts as lost if no packet of the active gateway follows it within the space's deadline, or
  300 ms if that is longer. Crash failovers, graceful handovers and pauses of `replay` itself lost nothing, and still
  exit with 0.
- **Limit,** by reading: The check runs once a tick, so an outage that exceeds the deadline by up to two periods can go
  unreported. Up to 4 fps, a tick looks like a pause of `replay`, and only a lost session counts.
- **Tests:** `SessionLossDetectorTest`, and the case `replay_misses_short_outage`.
