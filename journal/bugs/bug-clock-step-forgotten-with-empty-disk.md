# A lone gateway that restarted without a record of a clock fault trusted its source

Also `machine_pause_forgotten_by_restart`.

**Found by** a reviewer and an independent tester (both models). The space clock was wrong by the step or pause, and claimed 1 ms.
The simulator and the testbed keep the snapshot at every restart, so the fault search did not show this.

**Cause.** The snapshot is lost, or the gateway stops before packets have confirmed its pause. The new process sees a reference that
is wrong from the start, by less than the shortest delay, as on an asymmetric route.

**Fix.** Every gateway remembers each site's least one-way delays by the two references, and sends them to a new session. A shift of
the reference changes them by opposite amounts. If more sites show such a shift than deny it, the new process covers both times until
its source returns, or the rules for a step of 10 minutes end the doubt. The delays are not updated while a reference is stepped.

The [earlier attempt](../clock-state-after-restart.md) lost the true time when a real step followed a false recall. A step that packets
alone suggest now keeps the source's time as an alternative when the source jumps again.

**Failed attempt.** A running gateway also used the recalled delays. In schedule 443, two one-way route changes then widened its error
to 52 ms. Only a process that has not yet had an established session uses them.

**Cost.** One optional field in `ClockDetails`, during a session's first 5 s. Opposite changes of a site's routes while it restarts cost
lower ranks. Deleting the `.reference` files no longer accepts a step; a start with `time.source = "none"` does.

**Limit.** The shift must exceed the references' errors before and after, and the round trip must stay within 10 ms. Otherwise the
packets are those of a route change, and the reference is one that is wrong from boot.

**Tests.** `ReferenceStepTest.OtherSitesRecallAStepForAGatewayWithAnEmptyDisk`, `.OtherSitesRecallAPauseJustBeforeARestart` and
`.StepAfterAPossiblePauseLeavesTheTimeBetweenThemCovered`, and the three cases in `tests/known_issues`.
