# An inherited holdover still lasted 30 s

**Found by** an independent tester (a model). The [first fix](bug-inherited-holdover-expires-early.md) had replaced the case with a
unit test that restarts only one gateway.

**Cause.** A sibling's report arrives before its snapshot. It counted as a newer reading, and replaced the restored skew with an
unknown one.

**Fix.** A gateway that inherits a time keeps its own skew, if that is consistent and much better measured.

**Tests.** `ReferenceTrackerTest.RestoredSkewOutlastsASiblingsReportWithoutOne`, and the case `inherited_holdover_expires_early`.
