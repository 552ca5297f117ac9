# Bug: one camera's wrong depth scale moves all cameras, with exit code 0

- **Found by** an independent tester (a model).
- **How it showed.** One of three cameras stated depths that were 25% too large. `solve` exited with 0 and residuals of
  about 1 mm. It gave the two exact cameras a depth correction of 1.077, and positions that were 238 mm wrong.
- **Cause.** The corrections' mean is kept at 1, and no check bounds a correction, although the solver's prior is 2%.
- **Fix.** Only cameras within 2% of the median correction set the common scale. A camera over 6% from it is an error,
  and so is a gap of 3% between two halves of the rig. A bound alone would still spread smaller errors, and the median
  alone averages the factory errors less well than the mean.
- **Test.** `calibration_spreads_depth_scale_error`, and
  `RigSolverTest.OneCamerasDepthScaleErrorDoesNotMoveTheOthers`.
