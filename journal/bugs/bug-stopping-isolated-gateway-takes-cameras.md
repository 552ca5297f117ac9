# A stopping isolated gateway takes the cameras back

Found by an independent tester (a model), while testing the fix for `cameras_follow_isolated_gateway`.

**Symptom.** SIGTERM to a gateway that had lost its sibling and the other site left that site without frames for 0.7 s,
in 3 of 3 runs. After SIGKILL, the longest interval was 0.07 s.

**Cause.** A draining gateway measures no reachability, so `Failover::is_isolated_rival` becomes false. It then
announces its real, higher term to the cameras, which follow it until it exits.

**Fix.** The gateway keeps its last result while it drains.

**Test.** `tests/known_issues/cases/stopping_isolated_gateway_takes_cameras.py`.
