# A paused machine gave verified instants of 120 ms

**Found by** an independent tester (a model): a gateway's monotonic clocks lost 120 ms on routes of 150 ms. For 10 minutes every
instant spanned 120 ms and claimed 5. Without time sources it lasted for good.

**Cause.** `PeerClock` restarted only on a negative delay, and took the rest for a route change. The tracker blamed the true source,
and the stale packet estimate corroborated the wrong time.

**Fix.** A direction that falls far below its base starts a step candidate, which the error bound covers. If packets sent after
that have the earlier round trip for 400 ms, the offset follows. The tracker concludes that its own clock paused when two of three
agree: the source, a local peer and a remote one. That also corrects a wall clock that paused too.

**Failed attempt.** Comparing with the base round trip took +52 ms in one direction and -48 ms in the other, 3 s later, for a step.
The comparison now uses the last second's delays.

**Cost.** Without time sources, a route that gets shorter toward a gateway costs frames for one round trip, and exactly opposite
changes of both directions within one round trip are taken for a pause. Until packets have been exchanged, no process can know of a pause.

**Tests.** `PeerClockTest.FollowsAClockStepThatLeavesBothDelaysPositive`, `ReferenceStepTest.PauseOfTheMachineIsNoFaultOfTheSource`
and `.SourceThatPausesWithTheMachineIsCorrected`.
