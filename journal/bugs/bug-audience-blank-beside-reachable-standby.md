# The audience stays blank while only the origin's standby reaches the edges

- **Found by:** An independent tester (a model).
- **Promise:** The active gateway is a live one that reaches the most clients and sites (docs/failover.md).
- **Symptom:** The path between the only origin's active gateway and all edges failed. Every edge had a session with the
  standby, and spectators were blank for the whole cut of 20 s.
- **Cause:** `ReachabilityMonitor::add_peer` did not count edges, and a standby feeds none.
- **Fix:** Whether a gateway reaches any edge is the last criterion of the comparison. The active gateway announces it as the id 0 in
  `Reachability::sites`, so no message changes in a space without edges.
- **Failed attempt:** Counting all edges as one viewer. An independent tester (a model) showed that an edge then hid the loss of a studio's only viewer,
  which stayed blank for 6.8 s. The case `edge_hides_lost_studio_viewer` guards that.
- **Cost:** The active gateway pings one edge, and those before it that do not answer. If a site's only edge chooses its gateway, it causes a
  takeover, as a viewer with the site's credential can.
- **Test:** `EdgeFailover.TheOriginsStandbyTakesOverIfOnlyItReachesTheEdges`, for both directions of the cut, and the case
  `audience_blank_beside_reachable_standby`.
