# Bug: no exposure selected after rate drop

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A 30 fps rig falls to 15 fps (dim light, or a driver that drops every second image), once at each of the
  two phases.
- **How it showed.** The test expected gaps of at most 500 ms; got [66, 2166] ms with select_exposure and [66, 2166] ms
  without it.
- **Cause.** The period is the median of 63 intervals (`exposure_model.cpp`), so the acceptance range stays
  that of 30 fps (`capture_aligner.cpp`), however many ticks go without an exposure.
- **Fix.** That of [batched exposures](bug-batched-exposures-are-never-selected.md). Up to five exposures are still
  skipped, because an earlier reaction would take dropped exposures for a new rate, and the cameras of a rig would then
  disagree.
- **Test.** `CaptureAlignerTest.FollowsAHalvedRateWithinFiveExposures`.
