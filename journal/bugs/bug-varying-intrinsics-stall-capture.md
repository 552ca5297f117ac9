# Bug: intrinsics that vary between frames defeat `--learn-room`, and cost frames

- **Found by** an independent tester (a model).
- **How it showed.** With `fx` varying by 0.06 pixels, `--learn-room` timed out, and `capture` dropped frames.
- **Cause.** Any difference of the sensor model discarded the images so far, and made the extractor digest the room
  again.
- **Fix.** Sensor models are compared with a tolerance, and the extractor keeps the digested room when the calibration
  changes.
- **Test.** `FrameSamplerTest`.
