# Bug: layer limit ignored during view change

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A viewer's new view waits for a key frame, so the old view stays in effect. It limits the old view's
  stream to 1 layer.
- **How it showed.** The test expected 1 layer in each frame; got 2 layers in 25 of 25 frames.
- **Cause,** by reading. Limits apply only to the latest ranking (`playout.cpp`).
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/layer_limit_ignored_during_view_change.py`, an expected failure.
