# Bug: false slow camera after takeover

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** In a space of 1 frame every 4 s, a site's active gateway is stopped gracefully, six times. Its
  inter-coded camera publishes at each capture.
- **How it showed.** The test expected no slow_camera of over 2 s; got [3.8, 2.9, 1.7, 3.8, 2.8, 0.8] s.
- **Cause.** `CameraService` called a camera late if its delay exceeded `deadline - frame_period`, which is negative in
  a slow space, and it had no recent frame, which a successor never has.
- **Fix.** At most half of the deadline is reserved for the transfer, and the wait for frames starts when the gateway
  serves and the camera has a session.
- **Test.** `SlowSpaceCameraTest.IsNotSlowMerelyBecauseTheGatewayAwaitsItsFirstFrame`, which failed before the fix. It
  replaces the real-process case, which also passes with the fix.
- **Cost.** A camera just below the deadline is called slow only a period and 1 s after a takeover.
