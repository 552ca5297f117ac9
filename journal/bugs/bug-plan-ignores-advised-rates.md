# Bug: plan ignores advised rates

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Cameras of 26 Mbps follow their advice behind an uplink of 10 Mbps.
- **How it showed.** The test expected a gain of over 0.05; got 0.0.
- **Cause.** `status_reader.cpp` records the reduced rates as the demand. `refusal_diagnosis.cpp` diagnoses
  only refusals.
- **Fix.** The gateway keeps each track's highest rate, and reports it as `unadvised_rate_mbps` while the track keeps to
  a lower advice. `plan` simulates that rate, and says so. A camera that has followed its advice since its gateway
  became active has no such rate, and its gain is still understated.
- **Test.** `SpaceRecording.FindsTheGainForCamerasThatFollowTheirAdvice`. The tester's real-process case gave 0.26.
