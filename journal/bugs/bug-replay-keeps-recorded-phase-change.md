# A replay leaves the ticks where the take's ticks moved (open)

- **Found by:** An independent tester (a model), who reran the case of a8bc0999. 0.3.0 passes it.
- **Symptom:** A take has a triggered camera, and free-running ones of 15 and 12 fps that join half a period after a
  tick. Beside a live studio, a viewer got 37 or 38 of 120 replayed frames of the triggered camera in 6 of 6 runs, and
  38 of 210 from a longer take. The rest was refused with `clock_error`. 0.3.0 and 7cbda5d0 deliver 119 of 120, and so
  does the control, whose cameras join on a tick.
- **Cause:** The ticks move to the free-running camera during the take, so the triggered camera's recorded phase changes
  by 32 ms after 2.5 s. A slower stream that does not fit the ticks makes `replay` keep all capture times, now also
  without tracks (`needs_timeline`). `select_tick_time_ns` aligns the take only once, so one of its two parts misses the
  live ticks: the first before a8bc0999, and the second since.
- **Fix:** None was tried. The replay would have to realign when the recorded phase changes.
- **Test:** `replay_aligns_ticks_to_later_camera`.
