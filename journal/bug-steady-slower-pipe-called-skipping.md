# Bug: a steady camera gets the warning `camera_skipping`

- **Found by** an independent tester (a model). It is open, and came with that warning.
- **Trigger.** `camera --live` reads a steady 10 to 12.5 fps in a space of 15 fps. In one run, a camera of 19.9 fps that
  filled every tick had it too.
- **How it showed.** A viewer has 120 of 120 frames, yet status blames the camera's CPU or cable, and asks for "a lower,
  steady frame rate".
- **Cause.** By reading: `CameraService::update_skipped_share` counts each interval that exceeds the period by half a
  tick. Steady frames that are stamped with ticks, or selected for them, have such intervals.
- **Test.** `steady_slower_pipe_called_skipping`.
