# `air off --camera 4` exited with 0 on a site with cameras 0 to 3

Found by an independent tester (a model). An operator who counts from 1 was told that the camera is hidden.

**Cause.** An `off` takes any index, because a camera without a pose is unknown until it connects.

**Fix.** The command still applies. If the gateway knows other cameras but not this one, it exits with 3 and lists them. A gateway that
knows no camera yet cannot tell, since its file has no count.

**Test.** `test_air.py`, `test_an_off_for_a_camera_beside_the_known_ones_applies_and_exits_with_3`.
