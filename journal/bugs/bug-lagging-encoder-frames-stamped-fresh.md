# The frames of an encoder that caught up slowly were stamped as fresh

- **Found by:** An independent tester (a model).
- **Symptom:** After a stall of 1 s, a frame 890 ms old had a stated age of 1 ms.
- **Cause:** The fix of flv-capture-time-from-frame-count dropped the true origin unless frames caught up at twice real
  time.
- **Fix:** The origin before a stall holds while the delay falls by at least 1/16 of real time. A source that catches up
  only in part loses 0.24 s more.
- **Test:** `CaptureTimeEstimatorTest.FramesOfAnEncoderThatCatchesUpSlowlyKeepTheirAge`.

## A lag that grows

- **Symptom:** The frames of an encoder that fell 20 ms further behind with each were stamped as fresh. 0.3.0 dated them
  correctly for 64 frames.
- **Cause:** Every rise of the origin counted as a slow source.
- **Fix:** A source that has kept to its timestamps for 32 frames, and then falls behind other than in one step, keeps
  its origin for the window of 64 frames, and afterwards while it catches up.
- **Test:** `CaptureTimeEstimatorTest.FramesOfAnEncoderThatFallsBehindAndRecoversKeepTheirAge`.
- **Cost:** A source that counts frames and slows down can lose up to 80 frames, once.
- **Remaining:** A lag that stays (`tests/known_issues/cases/lasting_encoder_lag_is_hidden.py`), as in 0.3.0. Let frame n
  arrive at n * period + lag(n). An encoder with true timestamps and that lag, and a prompt source that counts frames
  and exposes at those times, write the same bytes at the same times. Keeping the origin for ever would blank the second
  for ever. A second stall that exceeds the first one's lag also loses the origin.
