# A restart forgot a clock step

Also `known-clock-step-forgotten-by-lone-gateway`, and the fault schedules 47000902 and 85000115.

**Found by** an independent tester (a model) and the fault search. A step of 9 ms and a restart gave verified instants of 36 ms;
schedule 47000902 gave 66 ms.

**Cause.** Only a sibling that had seen the same step passed it on. A sibling with the true time was outvoted by distant sites.

**Fix.** The monotonic clock outlasts the process, so the tracker's snapshot is stored with the boot id, and a restart is only a gap
in the readings. No remembered delay is used, which is what [the earlier attempt](../clock-state-after-restart.md) got wrong. Siblings
exchange the snapshot, and a gateway's error covers a sibling that disagrees, until 10 minutes after its last report.

A reviewer (a model) found two more faults by reading. Inheriting a coarse step without an own reading dereferenced an empty
optional. The marker of a time source was neither synchronized nor retried, and a failed removal was silent.

**Cost.** A write of about 200 bytes every 10 s, on its own thread. A restart no longer clears a step. The lab's restarts keep this
file even without `keep_state`: a lone gateway that loses it during a step has a reference that is wrong from the start.

**Tests.** `ReferenceTimeTest.OnlyGatewayRemembersAStepBeforeOrDuringItsRestart`, the regression schedules `only_gateway_restarts_*`,
`ReferenceStepTest.RebootedGatewayCoversItsSiblingEvenAfterThatStops`, `TimeSourceReaderTest.*` and
`ReferenceTrackerTest.CoarseSteppedSiblingGivesNothingToAGatewayWithoutReadings`.
