# Bug: a track's stated rate follows a moderate step only after seconds

- **Found by** a developer (a model), in the stored schedule 47004764.
- **How it showed.** A camera's rate fell from 0.78 to 0.60 Mbps. Its track was stated at 0.72 Mbps 1.7 s later, and at 0.64 after
  6 s. Admission and the predicted delays used that figure.
- **Cause.** A step restarted the mean only if single frames were outliers, at four times the mean deviation.
- **Fix.** Ten successive frames that deviate on one side restart it too. The rate is then right after 1 s.
- **Test.** `TrackMeterTest.AStepWithinTheNoiseOfSingleFrames*`.
