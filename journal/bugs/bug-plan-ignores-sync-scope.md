# Bug: plan ignores sync scope

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A space with references of 25 ms and sync_scope = "site" has a full uplink.
- **How it showed.** The test expected a gain of over 0.1; got 0.0.
- **Cause.** `recorded_scenario.cpp` copies the clock errors, but leaves each viewer's scope at `space`, so
  the simulation refuses all but one studio. The status JSON has no scope.
- **Fix.** A viewer reports a scope of its own, and the status has its scope. `plan` also ignored a viewer's deadline
  and its need for whole frames, which it now records too.
- **Test.** `SpaceRecording.FindsTheGainForAViewerWithSiteScopeAndCoarseReferences` and
  `KeepsAViewersDeadlineAndItsNeedForWholeFrames`. The tester's real-process case gave 0.17.
