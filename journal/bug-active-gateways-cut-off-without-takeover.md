# A cut between the two active gateways is never repaired

Found by an independent tester (a model). Two sites had no frames for as long as the path between their active gateways
was cut.

**Cause.** Replies of the other site's standby counted as reaching that site.

**Fix.** Only an active gateway's replies count. So that both sites do not switch at once, the one with the higher id
waits 3.2 s. The gap in the tester's case is now 0.43 s.

**Cost.** If the standby of the lower site is cut off too, the repair takes about 3.5 s.

**Test.** `PartialCutTest.OneStandbyTakesOverWhenOnlyTheActiveGatewaysLoseEachOther`; `RemainingPathTest` guards the
tie-break.
