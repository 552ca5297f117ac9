# `air off` refused a camera that had not connected

Found by an independent tester (a model).

**Cause.** A gateway knows only cameras that have a pose or have connected.

**Fix.** `off` takes any index below 256, and says if no such camera has connected. A new key for the count would have
broken rollbacks.

**Tests.** `test_air.py`, `test_a_camera_goes_off_the_air_before_it_connects`.
