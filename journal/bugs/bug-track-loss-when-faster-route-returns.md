# Bug: track loss when faster route returns

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A track reaches syd through lon in 60 ms, with the direct 180 ms link as its backup. lon's gateway is
  killed and restarted.
- **How it showed.** The test expected no lost message in 3 restarts; got 23 (time in ms: count): {1662738: 7, 1672682:
  8, 1682669: 8}.
- **Cause.** A fixed 30 ms reorder timeout (`data_buffer.h`, `data_buffer.cpp`).
- **Fix.** A message that follows a gap waits until the missing one would have arrived on the backup route, whose delay
  the catalog now states, or with the latency of the last delivered message, and 30 ms longer. Waiting until the
  deadline was rejected: each real loss would then stall audio for up to 10 s. Cost: after a real loss, later messages
  wait for the routes' difference.
- **Test.** `DataTracksTest.LosesNothingWhenTheFasterRouteReturns`.
