# A spectator stays on an edge that no longer receives its packets

- **Found by:** An independent tester (a model).
- **Promise:** A native viewer moves to another edge after 300 ms (docs/edges.md).
- **Symptom:** A viewer's packets to its edge were dropped, and the other direction worked. It was blank for 3 to 7 s,
  although a second edge was available. A cut of both directions cost 0.3 s.
- **Cause:** By reading, `EdgeSelector::advance` checks only received packets and the offer. The edge sends no frames to a
  silent viewer, but keeps its fast heartbeats for `kPauseTimeout`, and its offer stays available.
- **Fix:** The edge withdraws its offer after 450 ms of silence. A viewer's heartbeat to its selected edge is now 80 ms
  instead of 500 ms. The tester's case then had gaps of 0.08 s, in two runs.
- **Test:** `EdgeFailover.ASpectatorLeavesAnEdgeThatNoLongerReceivesItsPackets` replaces that real-time case.
