# Bug: grid phases stay apart after outage

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** All links between three sites fail while their oscillators drift 22 ms apart, as 40 ppm do in 9 minutes.
- **How it showed.** The test expected 135 of 150 frames of each of ['a/0', 'b/0', 'c/0']; got [150, 150, 0], with
  {'a/0': 'granted', 'b/0': 'granted', 'c/0': 'unreachable/clock_error'}.
- **Cause,** by reading. `capture_grid.cpp` steers by the mean of wrapped offsets, for which evenly spaced phases are a
  stable equilibrium; merge_phase adopts nothing from the same grid id.
- **Fix.** A gateway whose distant neighbours have cancelled for 1 s wraps their offsets around the circular mean, which
  all gateways share. Doing so always cost quality in a regression schedule with asymmetric routes and mixed references.
- **Test.** `CaptureGridTest.EvenlySpacedPhasesConverge`.
