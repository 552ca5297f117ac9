# A full or stalled edge raised no problem

- **Found by** an independent tester (a model).
- **Symptom:** `status` and the dashboard said "No faults" while an edge refused every newcomer, or its viewers had stalled.
- **Cause:** An edge did not tell its origin that it was full, and no rule read its count of stalled viewers.
- **Fix:** `EdgeLoad::is_full` has the state that `/healthz` has. `edge_full` is a notice while another edge has room, and
  otherwise a warning. `edge_stalled` needs most of an edge's viewers and at least 3, since each may have a bad line.
- **Checked** on real processes for a full edge, with `max_viewers = 1` and Chromium. A stalled one has only the unit test.
- **Cost:** A few bytes in the load report of a full edge, and none otherwise.
- **Test:** `EdgeAccessTest.TheOriginKnowsWhileAnEdgeIsFull`, `ListedMembers.AFullEdgeIsAWarningOnlyIfNoOtherHasRoom` and
  `ListedMembers.AnEdgeIsStalledIfMostOfItsViewersAre`.
