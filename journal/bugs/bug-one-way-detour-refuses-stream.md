# A one-way detour of one link cost a stream among three sites

**Found by** an independent tester (a model), as a regression against 0.3.0: without time sources, a detour of 25 to 45 ms cost both ends a stream while it lasted.

**Cause.** The error covers a [healed route](bug-late-frames-after-asymmetric-route-heals.md) until votes exclude it. A sole vote counted
only against a detour of over 63 ms.

**Fix.** A sole vote also confirms an offset if its whole interval is within the asymmetry margin of it. A healing would then need more than
the promised asymmetry on the route through the third site. If all of a site's links change, the vote has the same doubt and confirms nothing.

**Cost.** The error no longer covers the healing of one link whose earlier asymmetry the route through the only third site shares.

**Test.** `TimeTest.DetourOfOneLinkAmongThreeSitesKeepsEveryStream`.
