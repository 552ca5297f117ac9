# Bug: track loss when faster route returns

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A track reaches syd through lon in 60 ms, with the direct 180 ms link as its backup. lon's gateway is
  killed and restarted.
- **How it showed.** The test expected no lost message in 3 restarts; got 23 (time in ms: count): {1662738: 7, 1672682:
  8, 1682669: 8}.
- **Cause,** by reading. A fixed 30 ms reorder timeout (`data_buffer.h`, `data_buffer.cpp`).
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/track_loss_when_faster_route_returns.py`, an expected failure.
