# Bug: audio receive fast sound card

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Each of 12 `audio receive` writes to a model of `aplay -B 40000` (four periods of 10 ms) whose sound card
  is 0.1% fast.
- **How it showed.** The test expected 12 buffers that stay near 30 ms; got 7 drained; the worst every 5 s: [27, 27, 27,
  27, 28, 27, 24, 19, 15, 9, 4, -1, -5, -10, -15] ms.
- **Cause,** by reading. The stretch of 0.1% in `pipe_regulator.cpp` only equals the drift, so no queue forms and the 30
  ms budget is never renewed.
- **Fix.** The stretch is 0.4%, so three quarters of the budget form a queue.
- **Test.** `PipeRegulatorTest.ACardAtTheStatedLimitOfItsRateNeitherDrainsNorLags`.

## A player with long periods

- **Symptom,** in the model. A player with periods of 125 ms, aplay's default, had a dropout every few minutes.
- **Cause.** It empties the pipe at every read like a reader without a clock, so its budget was never renewed.
- **Rejected.** Renewing the budget at any queue: an encoder that stalls regularly would get 0.4% too many samples.
- **Fix.** The budget is renewed when a queue that has lasted since the last insertion, and for at least 4.5 s, is gone.
- **Cost.** Such a player's latency varies by up to 30 ms. An encoder whose regular stalls end gets 30 ms more, once.
- **Test.** `PipeRegulatorTest.AFastCardWithLongPeriodsDoesNotDrain` and
  `AReaderWithoutAClockThatStallsRegularlyGetsRealTime`.
