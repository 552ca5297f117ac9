# `record` with a wildcard misses an outage of 2 to 3.2 s

- **Found by:** An independent tester (a model).
- **Symptom:** An idle link was down for 2.1 s, and `record` exited with 0. Messages are lost only if their publisher
  exits and all gateways of its site restart in that time.
- **Cause:** An idle link has one heartbeat a second, and its routes last for 3.2 s.
- **Fix:** Open. It needs faster heartbeats on every link of the space, since a third site still offers its route to the
  silent one.
- **Test:** `KnownIssue.wildcard_recording_misses_idle_link_outage`.
