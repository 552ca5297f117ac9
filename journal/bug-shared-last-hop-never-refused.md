# Bug: shared last hop never refused

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Four wired viewers, each with four 15 Mbps streams, share a switch uplink that falls to 100 Mbps with a
  20 ms queue.
- **How it showed.** The test expected each viewer gets 120 of 150 top-ranked frames, or is told `bandwidth`; got [96,
  41, 30, 20] frames, ever told: [False, False, False, False]; the link dropped 79% of its packets.
- **Cause,** by reading. Local paths start at 4,000 Mbps (`capacity_controller.cpp`) and are examined only one by one
  (`drop_attribution.cpp`, `overload_detector.cpp`). Losses that another viewer's burst causes fit no threshold of the
  own path (`drop_detector.cpp`), so the estimate stays and repair raises the load.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/shared_last_hop_never_refused.py`, an expected failure.
