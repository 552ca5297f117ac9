# `replay` freezes when several cameras start together within a take

- **Found by:** An independent tester (a model), in the fix for a late stream.
- **Symptom:** Nine cameras with one key frame each start together, 4 s into a take of 12 s. In 4 of 10 runs the replay
  took 22 s, and the first camera froze for up to 4 s at a time. In one of them a viewer got 21 of 120 frames of five
  streams. The exit code was 0. Before that fix, nothing froze, but a viewer that missed the start lost those streams.
- **Likely cause:** `Replayer::start_instant` repeats the openings of the cameras one after another, up to three times each.
  Together they exceed the 1 s for which viewers expect a silent stream.
- **Fix:** The repeated frames of one recorded instant share a tick.
- **Test:** `replay_freezes_when_cameras_start_together`.
