# Bug: three hop path unused for upper layer

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Only the path a-b-c-d (60 ms) meets the deadline, since the other links take 290 ms.
- **How it showed.** The test expected 135 of 150 frames of each of ['a/0']; got [0], with {'a/0': 'granted'}.
- **Cause,** by reading. `tree_search.cpp` adds at most one relay, and the auction's fallback (`demand.cpp`,
  add_routed_consumer) needs an existing holder.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/three_hop_path_unused_for_upper_layer.py`, an expected failure.
