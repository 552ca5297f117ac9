# Bug: keyframe requests exceed limit

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Eight viewers each turn every 0.5 s toward or away from an inter-coded camera with three layers. Half of
  them accept partial frames.
- **How it showed.** The test expected at most 45 requests for each layer in 241 frames; got [66, 69, 69].
- **Cause,** by reading. `publisher_layers.cpp` adds two independent limiters.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/keyframe_requests_exceed_limit.py`, an expected failure.
