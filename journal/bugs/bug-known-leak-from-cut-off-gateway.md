# A gateway that missed a confirmed `off` sent

Found by an independent tester (a model), also as `confirmed_off_lost_with_old_sibling`,
`outside_viewer_served_by_old_sibling` and `off_air_frames_reach_confirming_site_by_relay`.

**Cause.** The other sites could confirm in place of a sibling, which cannot tell a cut from a crash and must take over.
Older releases confirmed too, and no site passed on a third site's state.

**Fix.** An `off` needs every sibling's disk and `kAirGuardCapability`. Sites pass on the `off` commands in force at
third sites. The cost: while a sibling is down or older, `air off` acts but exits with 1. Leases would avoid that, but
stop an isolated survivor, and were not built.

**Tests.** `AirSwitchTest.AnOffNeedsTheDiskOfEveryGatewayOfTheSite`,
`AirCompatibilityTest.OnlyASiblingWithTheAirGuard*`, `StartBarrierTest.ASiteThatMissedAnOff*`.
