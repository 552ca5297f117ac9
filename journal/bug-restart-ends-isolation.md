# A restart ends a replaced gateway's isolation

Found by an independent tester (a model). A gateway that reached no other gateway was replaced, and rightly refused its
guest. After a confirmed `air off` its process restarted, still cut off, and the guest got every frame again.

**Likely cause.** The isolation is not stored. The air file has this boot's id, so its origin is `kCurrent`, and
`StartBarrier::has_lost_contact` is false for a process that never had contact and knows no site.

**Not fixed.** Expected failure: `restart_ends_isolation`.
