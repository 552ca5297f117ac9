# Bug: track declared rates not enforced

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** One track declares 30 messages/s and sends 1,000. Another declares 8 kbit/s and sends 400 kbit/s.
- **How it showed.** The test expected about 30 messages/s and 8000 bit/s to be accepted; got 1000 messages/s and 400000
  bit/s.
- **Cause,** by reading. One bucket holds the sum of both rates (`track_publisher.cpp`; `data_messages.cpp`).
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/track_declared_rates_not_enforced.py`, an expected failure.
