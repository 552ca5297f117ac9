# Bug: replaced track blames gateway

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A second publisher replaces a track's first one. The gateway runs and answers throughout.
- **How it showed.** The test expected no blame on the gateway; got 'no gateway answers'.
- **Cause,** by reading. `track_api.cpp` ignores `is_replaced_`.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/replaced_track_blames_gateway.py`, an expected failure.
