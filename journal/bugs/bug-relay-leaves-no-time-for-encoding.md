# A site closes its link to a rival for a relay that leaves no time for encoding

- **Found by:** An independent tester (a model), in a review of [this fix](bug-slow-relay-replaces-link-to-rival.md).
- **Symptom:** A site reached only the rival without cameras. Its path through the relay took 280 ms, and its camera
  30 ms. The rivals' viewer got 0 of 150 frames, with `path_too_long`. Before sites closed such links, it got 150.
- **Cause:** `NeighborTable::list_superseded_claims` compared the network delay alone with the deadline.
- **Fix:** The relay's path must take less than two thirds of the deadline. The viewer gets 150 of 150 frames.
- **Cost:** With a longer path, the link stays, and the [rivals' cameras are `camera_offline`](bug-site-keeps-rival-without-cameras.md)
  at that site, even if they encode fast enough for the relay.
- **Limit:** By reading, a camera that needs over a third of the deadline can still lose its link.
- **Tests:** `UnreachableRivalTest.LinkReturnsIfThePathThroughTheRelayLeavesNoTimeForEncoding`, and the case
  `relay_leaves_no_time_for_encoding`.
