# A restart ends a replaced gateway's isolation

Found by an independent tester (a model). A gateway that reached no other gateway was replaced, and rightly refused its
guest. After a confirmed `air off` its process restarted, still cut off, and the guest got every frame again.

**Cause.** The isolation is not stored. The air file has this boot's id, so its origin is `kCurrent`, and
`StartBarrier::has_lost_contact` is false for a process that never had contact and knows no site.

**Fix.** A gateway that refuses outside viewers stores its air state as unverified, and that word now counts at any site.
After a restart it refuses them until another gateway answers, or until `air on`.

**Open.** A gateway that stops before it has been cut off for 3.2 s, and starts again in the same boot, is like any gateway
that restarts while its peers are down.

**Test.** `AirFileTest.AnIsolationOutlastsRestartsUntilAnOn`, which replaces the timed case `restart_ends_isolation`.
