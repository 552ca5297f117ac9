# Bug: grid phases stay apart after outage

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** All links between three sites fail while their oscillators drift 22 ms apart, as 40 ppm do in 9 minutes.
- **How it showed.** The test expected 135 of 150 frames of each of ['a/0', 'b/0', 'c/0']; got [150, 150, 0], with
  {'a/0': 'granted', 'b/0': 'granted', 'c/0': 'unreachable/clock_error'}.
- **Cause,** by reading. `capture_grid.cpp` steers by the mean of wrapped offsets, for which evenly spaced phases are a
  stable equilibrium; merge_phase adopts nothing from the same grid id.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/grid_phases_stay_apart_after_outage.py`, an expected failure.
