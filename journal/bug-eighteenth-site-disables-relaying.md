# Bug: eighteenth site disables relaying

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The direct path from a to b misses the deadline, and a relay's takes 120 ms. In a space of 17 sites, an
  idle 18th joins.
- **How it showed.** The test expected 30 frames of a/1 in 2 s, within 40 s of the view change; got 0
  (unreachable/no_frames).
- **Cause,** by reading. The `is_large_space()` clause of `candidates.cpp` forbids every transit whenever the source is
  a neighbour, even if that link is useless.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/eighteenth_site_disables_relaying.py`, an expected failure.
