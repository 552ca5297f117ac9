# An inherited holdover lasted 30 s

**Found by** an independent tester (a model): chronyd stopped, both gateways restarted in turn, and other sites were refused 30 s later.

**Cause.** A gateway inherited once, and without a skew, so its error grew by 1 ms a second.

**Fix.** A restart restores the own skew from the stored snapshot. After a reboot, the gateway follows each report of its sibling,
and bounds the skew between the two machines by two offsets of their session.

**Test.** `ReferenceStepTest.InheritedHoldoverHasAMeasuredSkew`.
