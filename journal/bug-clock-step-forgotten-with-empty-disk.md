# A lone gateway that restarts without a record of a clock fault trusts its source (open)

Also `machine_pause_forgotten_by_restart`.

**Found by** a reviewer and an independent tester (both models). The space clock is wrong by the step or pause, and claims 1 ms.
The simulator and the testbed keep the snapshot at every restart, so the fault search does not show this.

**Cause.** The snapshot is lost, or the gateway stops before packets have confirmed its pause, which takes up to 3 s. The new process
sees a reference that is wrong from the start, by less than the shortest delay, as on an asymmetric route.

**Not fixed, and not attempted.** Other sites would have to remember this site's one-way delays and report a shift of them to the
new process.

**Tests.** The expected failures `clock_step_forgotten_with_empty_disk` and `machine_pause_forgotten_by_restart`.
