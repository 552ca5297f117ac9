# Bug: slow takeover after one way cut

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The active gateway's packets to the only other site, 180 ms away, are lost, 10 times. Those in the other
  direction arrive.
- **How it showed.** The test expected gaps of at most 1 s; got [0.81, 1.14, 1.12, 1.09, 1.4, 0.78, 1.23, 1.21, 1.19,
  1.21].
- **Cause,** by reading. Detecting the cut, announcing the takeover and fetching a key frame each take a long round
  trip.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/slow_takeover_after_one_way_cut.py`, an expected failure.
