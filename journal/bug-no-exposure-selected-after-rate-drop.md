# Bug: no exposure selected after rate drop

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A 30 fps rig falls to 15 fps (dim light, or a driver that drops every second image), once at each of the
  two phases.
- **How it showed.** The test expected gaps of at most 500 ms; got [66, 2166] ms with select_exposure and [66, 2166] ms
  without it.
- **Cause,** by reading. The period is the median of 63 intervals (`exposure_model.cpp`), so the acceptance range stays
  that of 30 fps (`capture_aligner.cpp`), however many ticks go without an exposure.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/no_exposure_selected_after_rate_drop.py`, an expected failure.
