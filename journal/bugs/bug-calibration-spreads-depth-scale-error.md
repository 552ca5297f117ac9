# Bug: one camera's wrong depth scale moves all cameras, with exit code 0

- **Found by** an independent tester (a model).
- **How it showed.** One of three cameras stated depths that were 25% too large. `solve` exited with 0 and residuals of
  about 1 mm. It gave the two exact cameras a depth correction of 1.077, and positions that were 238 mm wrong.
- **Cause.** The corrections' mean is kept at 1, and no check bounds a correction, although the solver's prior is 2%.
- **Open.**
- **Test.** `calibration_spreads_depth_scale_error`.
