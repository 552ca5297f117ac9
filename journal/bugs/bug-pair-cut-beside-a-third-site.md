# A cut between two active gateways is not repaired beside a third site

Found by `search-faults --lasting`, in the simulator only. The active gateways of a relay and a studio lose each other.
The relay's standby has an idle path to the studio, but the streams stay `site_down` or `path_too_long`, or lose their
upper layers on a thin detour, until the run ends. 6 of 1,000 schedules: seeds 224, 360, 585, 599, 826 and 853.

**Cause,** by reading. `Reachability::reaches_other_sites` is one flag. The active gateway still reaches a third site,
so its standby is never the better one.

**Fix.** The active gateway announces the sites that it reaches. A standby takes over once it has reached a further site
for 1 s (2 s after a long outage), if it also reaches all of those and as many clients (`MissingSiteMonitor`). Each such takeover adds a link and
removes none, so roles cannot oscillate. Comparing counts was rejected, since it could give up a site that is in use.
All six schedules pass.

**Cost.** The repair takes about 2 s on a link in use, and up to 8 s on an idle one. The takeover also happens where a
relay would have served. An active gateway of 0.3.0 announces no sites, and is not replaced.

**Tests.** `ThirdSiteTest`, and schedule 599 as the regression `pair_cut_beside_a_third_site`.
