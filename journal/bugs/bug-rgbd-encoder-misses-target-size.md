# Bug: rgbd encoder misses target size

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The RGB-D encoder has constant target sizes for a steady 640x576 scene with 3 mm of depth noise. Each
  target is reachable.
- **How it showed.** The test expected at most 1.25 times the target over 60 frames, and 2 times in one frame; got 1.92
  and 5.94 times.
- **Cause,** by reading. The secant steps cycle between coarseness 16 (2.7 kB) and 9.5 (9.5 kB) (`rate_controller.cpp`).
  The encoder always returns its second pass, even if only the first met the target (`payload_encoder.cpp`).
- **Fix.** The measured exponent may reach 4, not 1.2: where the step passes the noise it is about 2.4, so each secant
  step overshot. A frame whose second pass is over 1.25 times the target gets up to three more.
- **Failed attempt.** The exponent alone fixed constant targets, but left frames of 7 times the target after a change.
- **Test.** `tests/known_issues/cases/rgbd_encoder_misses_target_size.py`, which now also changes the target.
- **Cost.** Such a frame takes up to five passes instead of two.
