# A preview that lacked its first frame was paired with the wrong captures

- **Found by:** An independent tester (a model).
- **Symptom:** At 30 fps, the two layers of every frame were one frame apart.
- **Cause:** The fix of preview-unpaired-when-main-has-audio subtracted any first timestamp up to 65 ms, even without
  sound.
- **Fix:** Only the usual delay of the file's audio codec at its sample rate, or twice that, is subtracted.
- **Test:** `PreviewPairerTest.AMissingFirstFrameDoesNotShiftThePairs`.
