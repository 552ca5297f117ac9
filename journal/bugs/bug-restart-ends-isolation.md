# A restart ends a replaced gateway's isolation

Found by an independent tester (a model). A gateway that reached no other gateway was replaced, and rightly refused its
guest. After a confirmed `air off` its process restarted, still cut off, and the guest got every frame again.

**Cause.** The isolation is not stored. The air file has this boot's id, so its origin is `kCurrent`, and
`StartBarrier::has_lost_contact` is false for a process that never had contact and knows no site.

**Fix.** A gateway that refuses outside viewers stores its air state as unverified, and that word now counts at any site.
After a restart it refuses them until another gateway answers, or until `air on`.

**Second fix.** A gateway that stopped before it had been cut off for 3.2 s still leaked. It now stores that word whenever
a loss of contact would isolate it: while it has a sibling and knows another running site. The test is
`AirFileTest.AGatewayThatRestartsAsItIsCutOffIsIsolatedUntilItHasContact`.

**Cost.** Such a gateway that restarts while every other one is down refuses outside viewers until one answers, or until
`air on`.

**Test.** `AirFileTest.AnIsolationOutlastsRestartsUntilAnOn`, and the case `restart_ends_isolation`.
