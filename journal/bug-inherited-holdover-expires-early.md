# Bug: inherited holdover expires early

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A site's chronyd stops answering, and then its two gateways restart one after the other, 3 s apart.
- **How it showed.** The test expected 135 of 150 frames of each of ['a/0', 'b/0']; got [150, 0], with {'a/0':
  'granted', 'b/0': 'unsynchronized/clock_error'}.
- **Cause,** by reading. `reference_tracker.cpp` inherits no skew, so the error grows by 1 ms a second.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/inherited_holdover_expires_early.py`, an expected failure.
