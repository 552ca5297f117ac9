# Bug: plan ignores sync scope

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A space with references of 25 ms and sync_scope = "site" has a full uplink.
- **How it showed.** The test expected a gain of over 0.1; got 0.0.
- **Cause,** by reading. `recorded_scenario.cpp` copies the clock errors, but leaves each viewer's scope at `space`, so
  the simulation refuses all but one studio. The status JSON has no scope.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/plan_ignores_sync_scope.py`, an expected failure.
