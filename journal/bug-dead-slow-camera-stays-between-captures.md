# Bug: dead slow camera stays between captures

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A camera that captures every 5 s closes its publisher, so its gateway knows at once that it is gone.
- **How it showed.** The test expected another cause within 2 s; got between_captures for 5.1 s.
- **Cause,** by reading. `local_camera.cpp` ignores the closed session.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/dead_slow_camera_stays_between_captures.py`, an expected failure.
