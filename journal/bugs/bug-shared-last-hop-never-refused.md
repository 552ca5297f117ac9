# Bug: shared last hop never refused

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Four wired viewers, each with four 15 Mbps streams, share a switch uplink that falls to 100 Mbps with a
  20 ms queue.
- **How it showed.** The test expected each viewer gets 120 of 150 top-ranked frames, or is told `bandwidth`; got [96,
  41, 30, 20] frames, ever told: [False, False, False, False]; the link dropped 79% of its packets.
- **Cause.** Local paths start at 4,000 Mbps (`capacity_controller.cpp`) and are examined only one by one
  (`drop_attribution.cpp`, `overload_detector.cpp`). Losses that another viewer's burst causes fit no threshold of the
  own path (`drop_detector.cpp`), so the estimate stays and repair raises the load.
- **Fix.** `SharedHopLimiter` merges the trains of the lossy paths and applies the existing drop fit to them, which
  random loss does not pass. Each path is then paced and admitted to an equal share of the fitted rate. A first version
  left two faults: the paths' paced backlogs of 10 ms still overflowed queues of 2 and 5 ms, and a later fit of only
  some of the paths found too low a rate. So the fitted queue limits the backlog, and paths that were fitted together
  stay together.
- **Cost.** See the limits in `docs/capacity.md`. With a 2 ms queue and no loss repair, one of four simulated viewers
  still gets only 339 of 600 frames.
- **Test.** `LastHopTest.ViewersThatOverflowOneLinkTogetherDivideIt` and `RandomLossOfSeveralViewersIsNoSharedLink`.
