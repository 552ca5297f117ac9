# Bug: spectators who join before the show overfill an edge, and never move

- **Found by** an independent tester (a model), on real processes.
- **How it showed.** 308 of 600 spectators stayed on an edge with the uplink for 45, and 139 had no picture, beside an idle edge.
- **Cause.** Streams without a rate cost nothing in the check for room, and no session was ever ended for the uplink.
- **Fix.** A viewer without a rate counts as the others do or last did, and an edge ends its newest sessions when layer 0 does not fit
  ([design](../edge-admission.md)).
- **Tests.** `EdgeAdmission.TheNewestOfAnEarlyAudience*`, `ViewersWhoJoinWhileTheStudioIsOffTheAir*` and `AnEarlyAudienceIsLimited*`.
