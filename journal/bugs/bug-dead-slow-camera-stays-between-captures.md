# Bug: dead slow camera stays between captures

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A camera that captures every 5 s closes its publisher, so its gateway knows at once that it is gone.
- **How it showed.** The test expected another cause within 2 s; got between_captures for 5.1 s.
- **Cause.** `LocalCamera::get_status` counted a camera as flowing for two of its periods, whatever its session said.
- **Fix.** A camera that has published, and has then ended its session, fallen silent or said that it no longer
  publishes, is offline 600 ms after its last frame or its disconnection. The real-process case got 1.3 s.
- **Test.** `SlowLocalCameraTest`, which failed before the fix. It replaces the real-process case, which also passes
  with the fix.
- **Cost.** A slower camera that takes over 600 ms to connect again is `offline` meanwhile, as any other camera is.
