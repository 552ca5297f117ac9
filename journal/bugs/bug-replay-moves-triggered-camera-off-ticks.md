# A replay moves a triggered camera off the ticks

- **Found by:** An independent tester (a model), in a review of the fix for a slower camera's speed.
- **Symptom:** A take had a triggered camera and a free-running one of 12 fps, whose first frame was half a period before
  a tick. A viewer that ranked a live studio first got 0 of 118 replayed frames of the triggered camera, in 3 of 3
  runs. Before that fix it got 116 of 117.
- **Cause:** All frames of such a take keep their capture times, and the timeline put the first instant on a tick,
  whichever camera had made it. Takes with tracks used the same alignment.
- **Fix:** The first capture of a stream that fits the ticks goes on a tick. The viewer gets 117 of 118 frames.
- **Tests:** `ReplayPhaseTest`, and the case `replay_moves_triggered_camera_off_ticks`.
