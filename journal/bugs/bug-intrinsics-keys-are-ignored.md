# Bug: keys of an intrinsics file are ignored or refused

- **Found by** an independent tester (a model).
- **How it showed.** `coeffs`, `dist_coeffs`, `k1` and `depth_units` were ignored without a message: no distortion, and
  depths four times too large. A `depth_scale` of 1 was refused although the rig file overrode it.
- **Cause.** Only a pipe's header reported unknown keys, and `depth_scale` was validated before its override.
- **Fix.** The names of OpenCV, ROS and librealsense apply, a fisheye model is refused, and every other key is logged.
  Only the unit that applies is validated.
- **Test.** `intrinsics_keys_are_silently_ignored`, `depth_unit_does_not_override_depth_scale` and
  `ImageDirectoryTest.ReadsTheKeysOfOtherLibraries`.
