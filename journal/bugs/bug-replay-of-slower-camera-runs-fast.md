# A take of a slightly slower camera replays too fast

- **Found by:** An independent tester (a model).
- **Symptom:** Without tracks, a take of 12 fps replayed at the space's 15 fps, and one of 25 fps at the space's 30.
- **Cause:** `Replayer::wait_for_interval` rounds each interval to whole ticks and discards the remainder,
  so the errors add up.
- **Fix:** Such a take keeps its recorded intervals, as it does beside a track, and replayed at 12.0 fps. Long gaps are
  still shortened. Carrying the remainder over was not tried, since
  [irregular intervals break chains](bug-replay-of-mixed-rates-loses-main-layer.md).
- **Tests:** `ReplayTest.test_a_slower_stream_keeps_its_speed_without_tracks`, `ReplayTimelineTest`,
  and the case `replay_of_slower_camera_runs_fast`.
