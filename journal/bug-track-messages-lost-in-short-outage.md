# Bug: track messages lost in short outage

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A track publisher's link to its gateway is down for OUTAGE_MS, well within the deadline of DEADLINE_MS.
- **How it showed.** The test expected every message published without a connection arrives; got 27 of those 28 are
  lost, and 40 in all.
- **Cause,** by reading. `track_publisher.cpp` sends to, and dequeues for, every gateway with a grant, also a silent
  one; a grant lasts until the session ends after 10 s.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/track_messages_lost_in_short_outage.py`, an expected failure.
