# An edge keeps an origin whose packets reach no other site

- **Found by:** An independent tester (a model).
- **Promise:** An edge moves at once if its origin is isolated (docs/edges.md).
- **Symptom:** The origin's packets to all other sites were dropped, and the other direction worked. A spectator was blank
  for 9.7 s, until the sessions ended, although a second origin had the stream. A cut of both directions cost 1.6 s.
- **Cause:** `EdgeService::receives_other_site` counts received packets. `ReachabilityMonitor` requires acknowledged ones.
- **Fix:** Open.
- **Test:** The case `edge_keeps_origin_that_reaches_no_site`.
