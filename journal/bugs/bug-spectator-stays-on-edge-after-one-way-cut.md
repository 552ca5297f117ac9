# A spectator stays on an edge that no longer receives its packets

- **Found by:** An independent tester (a model).
- **Promise:** A native viewer moves to another edge after 300 ms (docs/edges.md).
- **Symptom:** A viewer's packets to its edge were dropped, and the other direction worked. It was blank for 3 to 7 s,
  although a second edge was available. A cut of both directions cost 0.3 s.
- **Cause:** By reading, `EdgeSelector::advance` checks only received packets and the offer. The edge sends no frames to a
  silent viewer, but keeps its fast heartbeats for `kPauseTimeout`, and its offer stays available.
- **Fix:** Open.
- **Test:** The case `spectator_stays_on_edge_after_one_way_cut`.
