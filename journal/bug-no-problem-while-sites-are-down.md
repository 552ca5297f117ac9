# Bug: no problem while sites are down

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Site b dies and is reported. Then site c dies too.
- **How it showed.** The test expected a problem in every status; got a status without one.
- **Cause,** by reading. `diagnosis.cpp` replaces the `site_down` problems by `site_isolated`, and they end before that
  one is confirmed (`space_monitor.cpp`).
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/no_problem_while_sites_are_down.py`, an expected failure.
