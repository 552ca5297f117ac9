# Bug: distant browser is coarse

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A browser watches six streams of three layers over an ample link with a round trip of 120 ms.
- **How it showed.** The test expected 3 layers in 135 of 150 frames of the top stream; got 0.
- **Cause,** by reading. `browser_outbox.cpp` allows a fixed 75 ms for a frame, whatever the round trip. The camera gets
  the blame.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/distant_browser_is_coarse.py`, an expected failure.
