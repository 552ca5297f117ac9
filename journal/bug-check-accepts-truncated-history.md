# Bug: check accepts truncated history

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A viewer's history lacks the lines of its last 0.8 s, as if the viewer had died or the copy had stopped.
- **How it showed.** The test expected a failure; got 0: All four promises held.
- **Cause,** by reading. No end record (`history_files.cpp`), so only `rank_checks.cpp` notices.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/check_accepts_truncated_history.py`, an expected failure.
