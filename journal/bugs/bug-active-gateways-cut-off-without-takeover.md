# A cut between the two active gateways is never repaired

Found by an independent tester (a model). Two sites had no frames for as long as the path between their active gateways
was cut.

**Cause.** Replies of the other site's standby counted as reaching that site.

**Fix.** Only an active gateway's replies count. So that both sites do not switch at once, the one with the higher id
waits two round trips and 440 ms. The gap in the tester's case is now 0.43 s.

**Cost.** If the standby of the lower site cannot take over, as when it reaches no client, the other site's takeover comes
after 0.66 s on a path of 30 ms, 0.9 s on one of 90 ms, and 1.26 s on one of 180 ms. The first fix waited 3.2 s on any path.

**Test.** `PartialCutTest.OneStandbyTakesOverWhenOnlyTheActiveGatewaysLoseEachOther`; `RemainingPathTest` guards the
tie-break, and `UnfitStandbyTest` the wait.

**The wait of over 1 s.** A standby that hears no client, while its active sibling reaches at most one site and its
cameras and viewers, says so in `PathHealth::declines_takeover`. The other site then does not wait. A standby on 0.3.0,
or one that lost its clients under 1.25 s before the cut, still causes the wait. `PartialCutTest.ADistantSiteRepairsTheCutWithin1S*` shows it.
