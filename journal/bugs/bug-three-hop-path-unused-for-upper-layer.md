# Bug: three hop path unused for upper layer

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Only the path a-b-c-d (60 ms) meets the deadline, since the other links take 290 ms.
- **How it showed.** The test expected 135 of 150 frames of each of ['a/0']; got [0], with {'a/0': 'granted'}.
- **Cause.** `tree_search.cpp` adds at most one relay, and the auction's fallback (`demand.cpp`,
  add_routed_consumer) needs an existing holder.
- **Fix.** If no step of one or two edges gives a site a path without loss, the search also considers the shortest path
  of any length over spare capacity. A refusal states the delay of the fastest path of any length.
- **Test.** `RelayPathsTest.ARoutedLayerTakesAPathOfThreeHops`.
