# A successor's resent track messages overfill a downlink

- **Found by:** An independent tester (a model).
- **Symptom:** A crash of the source's active gateway lost 2 messages of a track that takes a third of the subscriber's
  downlink, also with 0.3.0. With larger messages, 8 of 12 crashes lost one, published about 0.1 s after the crash.
  Graceful stops lost none.
- **Cause,** by reading: `DataSender::advance` sends all retained packets at once, oldest first. The predecessor has already
  delivered most of them, and they fill the line's queue ahead of the new ones.
- **Fix:** None yet, and not attempted.
- **Test:** The expected failure `resent_messages_fill_downlink`.
