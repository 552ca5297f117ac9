# A replay aligns the ticks to a free-running camera that started later

- **Found by:** An independent tester (a model), in a review of the fix that keeps a triggered camera on the ticks.
- **Symptom:** A take started with a triggered camera, and free-running ones of 15 and 12 fps joined it. Beside a live
  studio, a viewer got 80 or 81 of 120 replayed frames of the triggered camera. Before that fix it got 119.
- **Cause:** `select_tick_time_ns` took the first stream by name whose rate fits the ticks.
- **Fix:** It takes the one with the earliest capture. The viewer gets 119 of 120 frames.
- **Insufficient:** The case [still fails](bug-replay-keeps-recorded-phase-change.md) in most runs.
- **Limit:** By reading, a free-running camera at the space's rate still sets the phase if it starts first.
- **Tests:** `ReplayPhaseTest.AStreamThatStartsLaterDoesNotMoveTheTicks`, and the case
  `replay_aligns_ticks_to_later_camera`.
