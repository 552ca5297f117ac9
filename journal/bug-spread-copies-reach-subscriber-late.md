# Spread copies reach a distant outside subscriber too late

- **Found by:** An independent tester (a model).
- **Symptom:** An outside subscriber at 130 ms with 2% loss lost 20 of 237 messages of 8,192 bytes, and none without
  pacing and spreading.
- **Cause:** A regression of [the spread of later copies](bug-large-message-overflows-short-queue.md).
  `DataSender::get_spread_delay` counts one one-way delay, while a client's clock error takes a second one of its deadline.
- **Fix:** None yet.
- **Test:** `spread_copies_reach_subscriber_late`.
