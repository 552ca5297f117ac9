# Bug: one camera's fault ends the whole rig

- **Found by** an independent tester (a model).
- **How it showed.** A camera that was plugged in late, at another size than its room or with a driver that died within
  its first frame, ended `capture`. So did a newer publisher of the track `dancers`.
- **Cause.** Any exception of a camera's threads or of the track stopped all threads, and a truncated frame counted as
  malformed.
- **Fix.** A camera logs and records its errors, and the command ends only when no camera is usable. That also covers a
  malformed first frame, standard input and a damaged image. A truncated frame only reconnects.
- **Test.** `FaultIsolationTest` and `test_a_driver_that_dies_within_its_first_frame_is_started_again` in
  tests/sdk/test_capture.py.
