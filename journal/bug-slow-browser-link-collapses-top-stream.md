# Bug: slow browser link collapses top stream

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A browser ranks six figure streams of 5 Mbps in all, and its link falls to 2 Mbps.
- **How it showed.** The test expected 120 of 150 frames of the top stream; got 63.
- **Cause,** by reading. `browser_outbox.cpp` has no rate estimate, and sends frames that will arrive late. The reason
  given is `unreachable`, not `bandwidth`.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/slow_browser_link_collapses_top_stream.py`, an expected failure.
