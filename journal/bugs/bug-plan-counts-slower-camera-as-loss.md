# `plan` counts the ticks between a slower camera's captures as lost

- **Found by:** An independent tester (a model). It came with [simulating such cameras](bug-plan-ignores-slower-camera.md).
- **Symptom:** A viewer got every frame of a 5 fps camera in a space of 15 fps, and `plan` gave a quality of 0.33.
- **Cause:** `QualityScorer` expects a frame for every tick.
- **Fix:** For `plan`, the frame of a camera that takes every Nth tick scores for N ticks. The scores of `simulate` and
  of the fault search are unchanged.
- **Test:** `SpaceRecording.CountsNoLossForTheTicksBetweenTheCapturesOfASlowerCamera`.
