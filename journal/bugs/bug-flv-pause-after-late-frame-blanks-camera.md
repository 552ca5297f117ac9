# A pause next to a late frame blanks an FLV camera for 64 frames

- **Found by:** An independent tester (a model).
- **Symptom:** A 15 fps source that counts frames paused for 1 s in `camera --live`, and lost the next 62 or 63 timely
  frames instead of 1. It suffices that the frame before the pause is 40 ms late or follows a skipped one, or that the
  frame after it is late too. Two slowdowns to 7.5 fps for 2 s each cost 120 frames instead of none.
- **Likely cause:** `CaptureTimeEstimator::update_lag_budget` clears the budget only after a single step. Any other rise
  keeps the old origin for the window, however large the step, and the budget is renewed for the next one. It came with
  the [fix for a growing lag](bug-lagging-encoder-frames-stamped-fresh.md). 0.3.0 loses as many after every pause.
- **Fix:** Any step of over a fifth of the lag is a pause, if the lag then stays.
- **Test:** `CaptureTimeEstimatorTest.FollowsAPauseBesideALateFrame`. The tester's case then lost 1 frame.
- **Remaining:** A slowdown writes the same bytes at the same times as an encoder that falls behind. Following it sooner
  would date that encoder's old frames as new. The expected failure is `flv_slowdown_blanks_camera`.
