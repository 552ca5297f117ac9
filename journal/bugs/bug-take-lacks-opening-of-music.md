# A take lacks the first 0.4 s of its music, and is `complete`

- **Found by:** An independent tester (a model).
- **Symptom:** One timed OSC bundle started a take and the music. The export had 0.58 s of the piece's first second, and
  `merge` said `complete`.
- **Cause:** The player publishes a sample one lead before it is heard. `PartRecorder` fetches tracks only from 100 ms
  before the cue.
- **Fix:** Open.
- **Test:** `KnownIssue.take_lacks_opening_of_music`.
