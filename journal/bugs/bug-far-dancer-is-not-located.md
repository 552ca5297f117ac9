# Bug: far dancer is not located

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** One camera sees two whole, unoccluded dancers at 1.8 m and 4.5 m, with the background and the floor
  removed.
- **How it showed.** The test expected dancers near [(-0.4, -1.8), (1.0, -4.5)]; got [(-0.4, -1.7)].
- **Cause,** by reading. Every point gets the area of the cloud's mean depth (`dancer_locator.cpp`).
- **Fix.** Each point gets the area of its own depth.
- **Test.** `tests/known_issues/cases/far_dancer_is_not_located.py`.
