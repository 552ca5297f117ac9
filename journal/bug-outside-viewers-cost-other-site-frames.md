# Bug: outside viewers cost other site frames

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Another studio needs 36% of a studio's uplink, which is less than its half. Six viewers at home then ask
  for more than the rest.
- **How it showed.** The test expected 291 of 300 frames at each rank; got [277, 274, 266, 254].
- **Cause,** by reading. `outside_viewer_budget.h` admits up to a full line, and `viewer_forwarder.cpp` sends the "idle
  capacity" part at normal priority.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/outside_viewers_cost_other_site_frames.py`, an expected failure.
