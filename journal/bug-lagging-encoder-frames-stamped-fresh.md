# The frames of an encoder that caught up slowly were stamped as fresh

- **Found by:** An independent tester (a model).
- **Symptom:** After a stall of 1 s, a frame 890 ms old had a stated age of 1 ms.
- **Cause:** The fix of flv-capture-time-from-frame-count dropped the true origin unless frames caught up at twice real
  time.
- **Fix:** The origin before a stall holds while the delay falls by at least 1/16 of real time. A source that catches up
  only in part loses 0.24 s more.
- **Test:** `CaptureTimeEstimatorTest.FramesOfAnEncoderThatCatchesUpSlowlyKeepTheirAge`.
- **Remaining:** A lag that grows or stays has the same timestamps and arrivals as a slow or paused source that counts
  frames, and is treated as one (`tests/known_issues/cases/growing_encoder_lag_is_hidden.py`). A second stall that
  exceeds the first one's lag also loses the origin.
