# The end of a preview ended the camera

- **Found by:** An independent tester (a model).
- **Symptom:** 60 of 150 main frames were published, with no warning and exit code 0.
- **Cause:** The reader ended with either input.
- **Fix:** The other input continues alone, with a warning.
- **Test:** `InputReaderTest.EitherInputContinuesAfterTheOtherHasEnded`.
