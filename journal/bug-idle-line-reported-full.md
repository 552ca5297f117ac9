# Bug: idle line reported full

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A 100 Mbps uplink with a 5 ms queue carries 43 Mbps, falls to 3 Mbps for 6 s, and recovers.
- **How it showed.** The test expected no bandwidth refusal after 2 s; got one after 2.1 s.
- **Cause,** from a trace of the fits. The next probe comes after up to 1 s, and a second one must confirm it. Each
  increase is then at most fourfold and takes a round trip, here 360 ms. Three runs took 1.7 to 2.1 s. Faster retries
  [cost frames](reason-replacement.md).
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/idle_line_reported_full.py`, an expected failure.
