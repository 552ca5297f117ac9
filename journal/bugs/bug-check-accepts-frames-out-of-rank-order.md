# Bug: check accepts frames out of rank order

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Every instant of a viewer's history lists its frames with the lowest rank first.
- **How it showed.** The test expected exit code 1; got 0: All four promises held.
- **Cause.** `rank_checks.cpp`. scenarios.md does not list this check.
- **Fix.** The new rule `rank_order.order`.
- **Test.** `PromisesTest.FindsFramesOutOfRankOrder`.
