# Bug: removed camera stays offline

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A camera that has published is revoked and removed from the space file, and the gateway reloads its
  bundle.
- **How it showed.** The test expected no camera_offline; got ['camera 1 is not connected'].
- **Cause.** `camera_service.cpp` removes only cameras that had a pose.
- **Fix.** A gateway forgets a disconnected camera without a pose once the credential of its last session is revoked.
- **Test.** `CameraSessionsTest.ForgetsARevokedCameraThatHasNoPose`, and
  `tests/known_issues/cases/removed_camera_stays_offline.py`.
