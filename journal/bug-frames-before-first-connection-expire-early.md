# Bug: frames before first connection expire early

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The space's deadline is 5 s. The gateway is paused for a new publisher's first 1.5 s, during which it
  publishes.
- **How it showed.** The test expected 45 frames at the gateway; got 27.
- **Cause,** by reading. `publisher_endpoint.h` assumes 300 ms until then. `track_endpoint.h` does the same (not run).
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/frames_before_first_connection_expire_early.py`, an expected failure.
