# Bug: a steady camera gets the warning `camera_skipping`

- **Found by** an independent tester (a model). It came with that warning.
- **Trigger.** `camera --live` reads a steady 10 to 12.5 fps in a space of 15 fps. In one run, a camera of 19.9 fps that
  filled every tick had it too.
- **How it showed.** A viewer has 120 of 120 frames, yet status blames the camera's CPU or cable, and asks for "a lower,
  steady frame rate".
- **Cause.** `CameraService::update_skipped_share` counted each interval that exceeds the period by half a
  tick. Steady frames that are stamped with ticks, or selected for them, have such intervals.
- **Fix.** An interval counts only if it exceeds the period by more than 1.25 ticks, because rounding to ticks adds up
  to one. A camera that never skips two ticks in a row therefore counts as a steady, slower one. By reading, its
  losses may then be blamed on a viewer's network again.
- **Tests.** `steady_slower_pipe_called_skipping` and `CameraSessionsTest.CountsNoSkippedTicksForASteadyRate*`.
