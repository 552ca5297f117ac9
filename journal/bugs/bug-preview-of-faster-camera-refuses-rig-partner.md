# Bug: the preview of a faster camera excludes another camera of its rig

- **Found by** an independent tester (a model). It was not tried on 0.3.0.
- **Trigger.** Two 30 fps cameras have one sync master, in a 15 fps space. Rank 1 publishes every exposure, rank 2 the
  selected ones. The viewer takes only rank 1's intra-coded preview. There is no fault.
- **How it showed.** In 3 of 3 runs, 4 or 5 of 8 viewers got 0 of 150 frames of rank 2. They were told to "wire both to
  one sync master".
- **Cause** (by reading). The viewer's ticks follow every other frame of rank 1, and may take those that are off the
  grid. `Synchronizer::find_better_phase` gives each stream one phase per tick, so it misses the frame that fits.
- **Fix.** `find_better_phase` counts a faster camera's nearest frame. That camera's window also follows the delivered
  cameras of the ticks' rate, not its own last frame: at 24, 25 or 29.9 fps it drifted away from them.
- **Test.** `preview_of_faster_camera_refuses_rig_partner`, and
  `MixedRateSweepTest.AFasterIntraCodedTopRankContributesTheFrameThatFitsALaterCamera`.
