# Bug: recovered camera reported failing

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A camera stops three times for 3 s, 12 s apart, and then runs.
- **How it showed.** The test expected no current cost; got ['1 viewer loses 100% of its view'].
- **Cause,** by reading. `problem_tracker.cpp` keeps a recurring problem for twice its longest gap, with the cost of its
  last observation.
- **Fix.** After 3 s without an observation, a recurring problem reads "recovered for now" and has no cost.
- **Test.** `ProblemTracker.ARecurringProblemHasNoCostWhileItIsAbsent`.
