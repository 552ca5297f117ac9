# Bug: track declared rates not enforced

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** One track declares 30 messages/s and sends 1,000. Another declares 8 kbit/s and sends 400 kbit/s.
- **How it showed.** The test expected about 30 messages/s and 8000 bit/s to be accepted; got 1000 messages/s and 400000
  bit/s.
- **Cause.** One bucket holds the sum of both rates (`track_publisher.cpp`; `data_messages.cpp`).
- **Fix.** The publisher has one bucket for each declared rate. Cost: a program that exceeded one rate now gets
  `VIEWCAST_ERROR_LIMIT`. `replay` raises the declared rates of such a program's recording as needed.
- **Test.** `test_each_declared_rate_is_enforced_by_itself`.
