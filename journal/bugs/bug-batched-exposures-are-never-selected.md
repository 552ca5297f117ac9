# Bug: batched exposures are never selected

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** `camera --free-running` reads 30 fps key frames without timestamps, which arrive three at a time.
- **How it showed.** The test expected about 150 frames; got 2, and exit code 0.
- **Cause.** The median interval is some microseconds (`exposure_model.cpp`), so the acceptance range of
  `capture_aligner.cpp` is too.
- **Fix.** `claim_tick` widens its range to the time-weighted median of the intervals of the last 420 ms. The longest
  interval is left out, so a single pause selects no wrong exposure. Accepting any exposure after a missed tick was
  rejected, because it serves only every second tick.
- **Test.** `CaptureAlignerTest.SelectsOneExposureOfEachBatch`.
