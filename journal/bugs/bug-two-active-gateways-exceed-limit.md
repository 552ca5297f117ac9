# Two active gateways together exceed `uplink_limit_mbps`

- **Found by:** An independent tester (a model), as a lead. A developer (a model) reproduced it.
- **Symptom:** A site with a limit of 2 Mbps sent 3.3 Mbps of payload.
- **Trigger:** Its gateways lose each other, and each keeps other cameras and another site. With only the gateways cut,
  or with cameras that reach both, it sent 1.8 Mbps.
- **Cause:** Gateways share the uplink through reports to each other (`uplink_sharing.h`).
- **Open.** A gateway cannot tell a cut from its sibling's crash. Taking half the limit whenever the sibling is silent
  would halve the site's rate after every crash. In the test, no chain of processes joins the two gateways, so each
  receives exactly what it would after the other's crash. A fix for that must therefore break the promise that complete
  instants resume within 1 s of a crash. Where some site reaches both, it could relay the reports; that was not tried.
- **Test:** `two_active_gateways_exceed_limit`.
