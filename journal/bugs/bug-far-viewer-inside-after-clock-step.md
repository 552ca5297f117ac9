# A viewer stayed inside for good

Found by an independent tester (a model), with `far_viewer_inside_after_clock_step`,
`roaming_viewer_inside_after_stall`, `reloaded_local_networks_keep_viewer_inside` and
`reload_local_networks_keeps_viewer_inside`.

**Cause.** The verdict was cached, and rested on delay estimates that depend on the viewer's clock.

**Fix.** `ViewerLocator` decides again every 50 ms. It times requested acknowledgements on the gateway's clock, and
needs three short ones in 10 s, since one can span a pause of that clock. This costs three small exchanges in 5 s for a
near viewer, and one in 0.7 s for a distant one with a private address.

**Tests.** `AccessControlTest.AViewerStaysInsideOnly*`, `ReloadedLocalNetworks*`, `LanEvidenceTest.*`.
