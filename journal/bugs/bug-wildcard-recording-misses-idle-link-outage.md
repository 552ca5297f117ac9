# `record` with a wildcard misses an outage of 2 to 3.2 s

- **Found by:** An independent tester (a model).
- **Symptom:** An idle link was down for 2.1 s, and `record` exited with 0. Messages were lost silently if their publisher
  exited and all gateways of its site restarted in that time.
- **Cause:** An idle link has one heartbeat a second, and its routes last for 3.2 s.
- **Fix of the loss:** The restarted site [reports those messages](bug-site-forgets-exited-publishers.md) in a gap, so `record` exits
  with 1 whatever the outage's length. `wildcard_recording_misses_restarted_site` tests that.
- **Open:** An outage that loses nothing still passes, although it exceeds 2 s. No threshold separates it: outages of 1.1 s and of 2.1 s
  can both drop the same two heartbeats, and the first must pass. It needs faster heartbeats on every link of the space, since a third
  site still offers its route to the silent one. Those were not built.
- **Test:** `KnownIssue.wildcard_recording_misses_idle_link_outage`, which is expected to fail.
