# Bug: eighteenth site disables relaying

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The direct path from a to b misses the deadline, and a relay's takes 120 ms. In a space of 17 sites, an
  idle 18th joins.
- **How it showed.** The test expected 30 frames of a/1 in 2 s, within 40 s of the view change; got 0
  (unreachable/no_frames).
- **Cause.** The `is_large_space()` clause of `candidates.cpp` forbids every transit whenever the source is
  a neighbour, even if that link is useless.
- **Fix.** An inter-coded upper layer that does not flow may ask a transit whenever its bid affords neither the source
  nor a holder, in a space of any size.
- **Test.** `RelayPathsTest.ALargeSpaceRelaysAnInterCodedLayerAroundALateLink`.
