# Bug: graceful stop loses frames

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Six intra-coded streams slightly exceed an uplink, and have little slack on a 180 ms link. The active
  gateway gets SIGTERM and restarts, 12 times.
- **How it showed.** The test expected losses like those between the stops, [0, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0]; got
  [0, 0, 0, 0, 9, 0, 0, 3, 0, 3, 3, 3].
- **Cause,** by reading. Both gateways send during the handover, and pace their links separately. [Earlier
  attempts](graceful-stop.md) reduced the loss; reserving headroom cost quality.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/graceful_stop_loses_frames.py`, an expected failure.
