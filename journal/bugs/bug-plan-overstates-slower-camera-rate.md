# `plan` says that a slower camera follows its advice, and overstates its rate

- **Found by:** An independent tester (a model), as a lead.
- **Symptom:** In the simulator, a camera of 7.5 fps and 1.8 Mbps that ignores its advice was planned with 3.75 Mbps.
- **Cause:** A track's first rates assume the space's period. `EncoderAdvisor` kept the highest of them, and took the
  true rate for an answer to the advice if the two were close.
- **Fix:** The highest rate is scaled whenever the measured period changes.
- **Cost:** By reading, `plan` does not restore the frames that an encoder drops to follow its advice.
- **Test:** `SpaceRecording.TakesThePresentRateOfASlowerCameraWhoseAdviceIsNearThatRate`.
