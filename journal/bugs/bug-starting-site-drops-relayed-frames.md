# A starting site is chosen as a relay, and drops the frames

Found by an independent tester (a model). Starting one studio blanked the view between two others for 1.5 s.

**Cause.** Behind its start barrier a gateway sends nothing, but it offered its uplink and its routes at once.

**Fix.** Until it opens, it offers the sources no uplink, grants no relayed copy, and offers no relayed track.

**Failed attempt.** An auction with no capacity made other sites report a full uplink, which the fault search rejected.

**Test.** `StartBarrierTest.OffersItsUplinkToOtherSitesOnlyAfterItHasEnded`.
