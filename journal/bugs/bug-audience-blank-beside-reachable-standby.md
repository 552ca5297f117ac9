# The audience stays blank while only the origin's standby reaches the edges

- **Found by:** An independent tester (a model).
- **Promise:** The active gateway is a live one that reaches the most clients and sites (docs/failover.md).
- **Symptom:** The path between the only origin's active gateway and all edges failed. Every edge had a session with the
  standby, and spectators were blank for the whole cut of 20 s.
- **Cause:** `ReachabilityMonitor::add_peer` does not count edges, and a standby feeds none.
- **Fix:** Open.
- **Test:** The case `audience_blank_beside_reachable_standby`.
