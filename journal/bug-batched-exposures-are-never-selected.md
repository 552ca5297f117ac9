# Bug: batched exposures are never selected

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** `camera --free-running` reads 30 fps key frames without timestamps, which arrive three at a time.
- **How it showed.** The test expected about 150 frames; got 2, and exit code 0.
- **Cause,** by reading. The median interval is some microseconds (`exposure_model.cpp`), so the acceptance range of
  `capture_aligner.cpp` is too.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/batched_exposures_are_never_selected.py`, an expected failure.
