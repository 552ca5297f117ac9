# Spread copies reach a distant outside subscriber too late

- **Found by:** An independent tester (a model).
- **Symptom:** An outside subscriber at 130 ms with 2% loss lost 20 of 237 messages of 8,192 bytes, and none without
  pacing and spreading.
- **Cause:** A regression of [the spread of later copies](bug-large-message-overflows-short-queue.md).
  `DataSender::get_spread_delay` counted one one-way delay, while a client's clock error takes a second one of its deadline.
- **Fix:** Toward a subscriber, the spread and the pacing count the delays of both directions.
- **Measured:** Of 400 messages, the case delivered 391 or 392 before the fix, and 397 to 400 without pacing and spreading,
  in three runs each. With the fix it delivered 393, 395 and 391 beside a build and other tests, and 400 in three later
  runs. The cause of the losses in the first three was not traced.
- **Tests:** `OutsideSubscriberLineTest.AllCopiesOfALargeMessageLeaveInTimeForADistantSubscriber` and
  `spread_copies_reach_subscriber_late`.
