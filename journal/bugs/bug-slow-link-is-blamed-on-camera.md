# Bug: a camera's slow link is reported as late publication (open)

- **Found by** an independent tester (a model), with [the advice that ignored that link](bug-advice-ignores-camera-link.md).
- **Trigger.** A camera of 15 Mbps ignores its advice, and has a link of 10 Mbps to its gateway.
- **How it showed.** The status said that the camera publishes 251 ms after capture, although it publishes at once.
- **Cause** (by reading). `CameraService::record_frame` and `LocalCamera::record_frame` measure the publish delay at a
  frame's arrival, so it includes the link. The camera's own `CameraState::publish_delay` could separate the two.
- **Fix.** None was attempted. A camera that follows its advice is no longer affected, and the remedy now names the link.
- **Test.** `slow_link_is_blamed_on_camera`, an expected failure.
