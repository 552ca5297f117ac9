# Two pauses of a machine, or one without clients, gave false verified instants

Also `idle_machine_pause_breaks_sync`.

**Found by** an independent tester (a model), who tried to break the [fix for one pause](bug-paused-gateway-clock-breaks-sync.md).
Every instant spanned 60 or 120 ms and claimed 5.

**Causes.** The tracker took a second pause of similar size within 3 s for the first. If it came before the first was confirmed,
`PeerClock` combined delays from both sides of it into a shorter round trip, and dropped the candidate. A pause that the source
shared needed a local peer to confirm it.

**Fix.** Each session has a sum of its recent steps, from which every detected pause is subtracted. The source's jumps add up too.
A candidate starts again when its decrease grows. Without a local peer from before the step, the error covers both a pause and
opposite changes of a route's two directions.

**Cost.** Such a route change at a gateway without clients or siblings now costs other sites' streams until its `.reference` file
is deleted.

**Tests.** `ReferenceStepTest.TwoPausesAddUp` and `.PauseWithoutLocalPeersIsCovered`, and
`PeerClockTest.FollowsASecondClockStepBeforeTheFirstIsConfirmed`.
