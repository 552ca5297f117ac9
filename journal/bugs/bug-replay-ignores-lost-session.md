# `replay` skips frames while it has no session, and exits with 0

- **Found by:** An independent tester (a model).
- **Symptom:** With the only gateway down for 3 s, 70 of 120 frames arrived. With the credential revoked during the
  replay, 65 of 180 did. The outage also cost a track's messages.
- **Cause:** `Replayer` and `TrackReplayer` wait for a connection only at the start. Later they only log its
  state.
- **Fix:** `replay` logs an error and exits with 1 if no session follows within 300 ms of a frame or message. Waiting
  for a session instead would never end after a revocation.
- **Limit:** It missed [outages that the session outlasts](bug-replay-misses-short-outage.md).
- **Tests:** `SessionLossDetectorTest`,
  and the case `replay_ignores_lost_session`.
