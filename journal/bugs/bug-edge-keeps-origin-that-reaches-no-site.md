# An edge keeps an origin whose packets reach no other site

- **Found by:** An independent tester (a model).
- **Promise:** An edge moves at once if its origin is isolated (docs/edges.md).
- **Symptom:** The origin's packets to all other sites were dropped, and the other direction worked. A spectator was blank
  for 9.7 s, until the sessions ended, although a second origin had the stream. A cut of both directions cost 1.6 s.
- **Cause:** `EdgeService::receives_other_site` counts received packets. `ReachabilityMonitor` requires acknowledged ones.
- **Fix:** The origin also counts as isolated without an acknowledgment for 3 s. The tester's case then had a gap of 2.6 s, in one run.
- **Test:** `EdgeFailover.AnEdgeLeavesAnOriginWhosePacketsReachNoOtherSite` replaces that real-time case.
