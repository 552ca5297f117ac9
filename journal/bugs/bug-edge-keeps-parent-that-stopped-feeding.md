# An edge keeps a parent that has stopped feeding it

- **Found by:** An independent tester (a model).
- **Promise:** An edge takes its next parent within 450 ms of a failure (docs/edges.md).
- **Symptom:** An edge's packets to its origin were dropped, and the other direction worked. Its viewer was blank for
  9.8 s, until the session ended, although a second origin was available. A cut of both directions cost 0.5 s.
- **Cause:** `EdgeFeed::update_children` takes the slot from a child that is silent for 300 ms, but keeps its offer
  available and keeps sending heartbeats. `ParentSelector::find_usable_peer` checks only received packets and the offer.
- **Fix:** The parent withdraws its offer after 450 ms of silence. The tester's case then had gaps of 0.22 s, in two runs.
  The edge could read its acknowledgments instead, but a long queue on its own line would then look like a cut.
- **Test:** `EdgeFailover.AnEdgeLeavesAParentThatNoLongerReceivesItsPackets` replaces that real-time case.
