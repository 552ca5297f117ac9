# Bug: reason changes within 5 s

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A stream is too large for its uplink, and its camera's publish delay alternates between 0 and 400 ms.
- **How it showed.** The test expected 5 s between changes of the reason; got [5.0, 1.99, 5.0, 2.0, 5.0, 2.0, 5.0] s.
- **Cause,** by reading. `exceeds_deadline_` in `status_reporter.cpp`. It bypasses the interval.
- **Fix.** None is possible with true causes. The camera can exceed the deadline just after the reason has become
  `bandwidth`. Keeping that reason for 5 s then breaks the rule that no reason is false for 2 s
  (`rank_order.false_reason`), and replacing it breaks the interval. Never returning to `bandwidth` leaves a false
  `slow_camera`, or withholds a measured cause. Truth comes first, and docs/playout.md now states the exception, which
  it had omitted.
- **Test.** `tests/known_issues/cases/reason_changes_within_5_s.py`, an expected failure.
