# A restart forgets a dead camera

Open. An independent tester (a model) saw "No faults" with a dead camera, after its gateways had restarted.

**Cause.** A gateway knows only the cameras that have a pose or have connected since its start. `camera_count` makes only
credentials.

**Attempts.** None. A new key in the gateway file would break rollbacks, so the count must be stored or sent by a sibling.

**Test.** `tests/known_issues/cases/restart_forgets_dead_camera.py`, an expected failure.
