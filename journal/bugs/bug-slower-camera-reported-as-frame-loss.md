# A healthy slower camera is reported as a viewer's frame loss

Found by an independent tester (a model). Release 0.3.0 has it too.

**Symptom.** A viewer's top rank is a camera of 5 or 7.5 fps in a space of 15 fps, and it gets every frame. The status has
the lasting warning `viewer_losing_frames`, with the remedy "check the viewer's Wi-Fi or cable". The alert rules select it.

- **Cause.** The viewer's reported quality was a mean over ticks, so each tick between two captures counted as a loss.
- **Fix.** `QualityMeter` counts the frame of a slower camera, or of a slow space, for its whole period.
- **Test.** `ViewerCoreTest.ReportsTheFullQualityOfASlowerCameraUntilItsFramesAreLost`, which failed before the fix. It
  replaces the real-process case, which also passes with the fix.
- **Cost.** The fix is in the viewer, so viewers of 0.3.0 still cause the warning.
