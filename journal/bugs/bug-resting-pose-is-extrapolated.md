# Bug: resting pose is extrapolated

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A display orbits for 0.5 s and rests, so it has no new pose to set. A dancer walks, and the uplink
  carries 3 streams.
- **How it showed.** The test expected at least 270 of 300 frames at each of ranks 1 to 3; got [206, 105, 298].
- **Cause.** `extrapolate_viewpoint` ignores the age of its last sample (`stream_predictor.cpp`). Each
  dancer update ranks again (`ranking_source.cpp`), and each changed request renews the 600 ms lifetime of `expected`
  (`viewer_service.cpp`). Three quarters of the bid stay with a pose that the viewer never reaches.
- **Fix.** A viewpoint whose last pose is over 500 ms old has no velocity.
- **Test.** `ContributionRankerTest.AViewerThatSetsNoFurtherPoseIsAtRest`.
