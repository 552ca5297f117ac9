# A take of a slightly slower camera replays too fast

- **Found by:** An independent tester (a model).
- **Symptom:** Without tracks, a take of 12 fps replayed at the space's 15 fps, and one of 25 fps at the space's 30.
- **Cause,** by reading: `Replayer::wait_for_interval` rounds each interval to whole ticks and discards the remainder,
  so the errors add up.
- **Fix:** None yet.
- **Test:** `replay_of_slower_camera_runs_fast`.
