# Bug: track publish from two threads

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Python threads compute and call publish_message(payload) on one TrackClient, without a capture time and
  within its rates.
- **How it showed.** The test expected no error; got 47 in 2993 calls: ['capture_time_us = 1658631837 is not later than
  that of the previous frame, 1658631935'].
- **Cause.** The clock is read and the message published in two calls without a lock (`tracks.py`).
- **Fix.** The binding reads the clock and publishes under one lock.
- **Test.** `test_another_thread_cannot_overtake_a_default_capture_time`.
