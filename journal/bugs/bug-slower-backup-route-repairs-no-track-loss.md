# Bug: slower backup route repairs no track loss

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A track's fastest route (40 ms) loses half of its packets. Its backup route (150 ms; control: 60 ms)
  loses none.
- **How it showed.** The test expected no lost message of 750; got 47.
- **Cause.** Probably the fixed 30 ms reorder timeout of `data_buffer.h`, which ends before the slower copy
  arrives.
- **Fix.** That of [the returning route](bug-track-loss-when-faster-route-returns.md). Routes are still ranked by delay
  alone.
- **Test.** `DataTracksTest.ASlowBackupRouteRepairsTheLossesOfTheFastest`.
