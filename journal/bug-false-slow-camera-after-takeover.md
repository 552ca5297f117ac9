# Bug: false slow camera after takeover

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** In a space of 1 frame every 4 s, a site's active gateway is stopped gracefully, six times. Its
  inter-coded camera publishes at each capture.
- **How it showed.** The test expected no slow_camera of over 2 s; got [3.8, 2.9, 1.7, 3.8, 2.8, 0.8] s.
- **Cause,** by reading. `camera_service.cpp`. `deadline - frame_period` is negative, and the successor has no
  `last_frame_time`.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/false_slow_camera_after_takeover.py`, an expected failure.
