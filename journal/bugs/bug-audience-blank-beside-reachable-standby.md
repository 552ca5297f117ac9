# The audience stays blank while only the origin's standby reaches the edges

- **Found by:** An independent tester (a model).
- **Promise:** The active gateway is a live one that reaches the most clients and sites (docs/failover.md).
- **Symptom:** The path between the only origin's active gateway and all edges failed. Every edge had a session with the
  standby, and spectators were blank for the whole cut of 20 s.
- **Cause:** `ReachabilityMonitor::add_peer` did not count edges, and a standby feeds none.
- **Fix:** All edges together count as one viewer, since one edge can feed the others. No message changed.
- **Cost:** The active gateway pings one edge, and those before it that do not answer. If a site's only edge chooses its gateway, it causes a
  takeover, as a viewer with the site's credential can.
- **Test:** `EdgeFailover.TheOriginsStandbyTakesOverIfOnlyItReachesTheEdges`, for both directions of the cut, and the case
  `audience_blank_beside_reachable_standby`.
