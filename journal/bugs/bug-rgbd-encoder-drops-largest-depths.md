# The RGB-D encoder dropped the largest depths

- **Found by:** An independent tester (a model).
- **Symptom:** With a unit of 1/3000 m, the top 66 values became background.
- **Cause:** The unit was rounded down to whole micrometres, so those depths exceeded 16 bits.
- **Fix:** It is rounded up.
- **Test:** `RgbdTest.KeepsTheLargestDepthOfAUnitThatIsNoWholeMicrometer`.
