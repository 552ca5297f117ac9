# A replay of cameras with two rates lost a main layer

- **Found by:** A developer (a model).
- **Symptom:** A take has a track, a triggered camera of 15 fps and a free-running one of 12 fps, with key frames only on
  request. In 3 of 3 replays every viewer lost one main layer for good, with 9 to 33 of 120 to 149 frames.
- **Cause:** Frames were scheduled by their instant's time, which is its earliest capture. The free-running camera moves
  that time back and forth, so both streams got irregular intervals, on the ticks and between them.
- **Fix:** If a selected stream's median interval is no multiple of the period, all frames keep their own capture times.
  Viewers then got at least 118 of 120 main frames, and as large a share beside a camera of 7.5 or 25 fps.
- **Test:** `ReplayTest.test_a_stream_whose_rate_does_not_fit_the_ticks_keeps_its_intervals_beside_a_track`.
