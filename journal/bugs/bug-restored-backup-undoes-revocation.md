# A restored backup undid a revocation

Found by an independent tester (a model). After a restore of `space/`, a longer list readmitted a revoked viewer. A list
that was not longer had no effect.

**Cause.** Lists were ordered by their count, but a restore forks their history.

**Fix.** A process applies the union of all verified lists (`RevocationSet`), stores each under its hash, and sends
those beside the highest on a new topic: at most 64, and 1 MiB. The log and `doctor` report a fork. The authority adds
the serials of every list in its directory and its bundles. Accepting only supersets would leave {a,b} and {a,c} split.
A gateway of 0.3.0 holds one list, so it is safe after a fork only once the authority signs a superset.

**Test.** `RevocationService.*`, `RevocationFileTest.DivergentListsSurviveARestartUntilOneContainsThem`, and
`Sdk.deployment`, which runs the manual's restore steps.
