# Bug: routed layers not shed after uplink drop

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Four layered inter-coded cameras (57 Mbps) flow when a reload lowers uplink_limit_mbps to 36.
- **How it showed.** The test expected grants that fit 36 Mbps, and a problem that names the full line; got grants above
  40 Mbps in 10 of 10 samples, the full line named in 0.
- **Cause.** Removing a held copy saves `kShedCostFactor` = 1.1 times its value (`queue_model.cpp`), but
  costs 1 + `kDropCostShare` = 1.5 times (`source_planner.cpp`). `shed_overload` (`tree_search.cpp`) thus finds no gain
  in an overload of rates alone.
- **Fix.** Once a queue's rate exceeds its capacity, the cost of a shed copy rises by up to its whole value, at 7.5% of
  overload. Removing a shown copy is then a gain from about 5% of overload on; below that, only lateness removes it. A
  first attempt also counted the rate that one large frame suggests, and failed
  `SourceRoutingTest.OneTickOfLargeFramesBreaksNoChain`, so that part of the rate is left out.
- **Test.** `RelayPathsTest.ASourceShedsTheLayersThatItsUplinkNoLongerCarries`.
