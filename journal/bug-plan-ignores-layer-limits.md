# Bug: plan ignores layer limits

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The only viewer limits its streams to layer 0, which uses 2 of an uplink's 10 Mbps.
- **How it showed.** The test expected a gain below 0.10; got 0.26.
- **Cause,** by reading. `status_reader.cpp` reads only stream names, although the status has the cause `layer_limit`
  (`status_json.cpp`).
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/plan_ignores_layer_limits.py`, an expected failure.
