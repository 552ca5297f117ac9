# Bug: a fixed structured-light camera is reported as moved

- **Found by** [the check from capture to picture](../check-capture-to-picture.md), on a real recording.
- **Cause.** The sensor's depths drift by about 1%, and `BumpDetector` explains every change by a rigid motion.
- **Failed attempt.** A joint fit of the motion, a scale of the depths and an offset of the disparity. On every third of
  the recording's 108 frames, with the mean of the take as reference, 16 of 36 were still reported, against 17. The
  largest fell only from 32 to 28 mm, so this drift is neither a scale nor an offset. The fit was not kept.
- **Open.** The warning names both causes. The colour image could tell them apart, but a learned room stores none.
- **Test.** `BumpDetectorTest.ExpectedFailureReportsADriftOfTheDepthsAsAMotion`.
