# Bug: a machine's second RealSense never opens

- **Found by** an independent tester (a model).
- **How it showed.** While one camera streamed, the driver of another exited with `failed to set power state`, on a mock
  USB bus.
- **Cause.** The driver opened every camera before it compared serial numbers, and opening a camera that another process
  holds throws.
- **Fix.** It opens one camera at a time, skips those that fail, and repeats the search after a random delay. No
  hardware was used.
- **Test.** `test_cameras_that_other_drivers_hold_are_skipped` in tests/realsense.
