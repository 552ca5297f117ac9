# At 0.1 frames per second, every take was incomplete

- **Found by:** An independent tester (a model).
- **Symptom:** Without any fault, `stop` and `merge` exited with 1, with "no key frame arrived" and "no later frame arrived".
- **Cause:** The recorder waited 3 s for a stream's first frame and 2 s for its last, and the frame period was 10 s.
- **Fix:** Both waits include the space's frame period. So does the time within which a camera without a pose must appear.
- **Test:** `StreamCompletenessTest.TheTimeToJoinIncludesAFramePeriod`.
