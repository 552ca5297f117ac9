# Pacing makes timely track messages late

- **Found by:** An independent tester (a model).
- **Symptom:** Messages of 8,192 bytes with 30 ms to spare crossed a downlink of 5 Mbps. None of 38 was delivered, and all
  38 without pacing.
- **Cause:** A regression of [the pacing of fragments](bug-large-message-overflows-short-queue.md). It interleaves the copies,
  which doubles the time until a message is complete, and it ignored the message's deadline.
- **Fix:** `DataSender::pace_copies` takes at most half the time that remains after the hop's delay and transfer.
- **Failed attempt:** Without counting the transfer, messages with 20 ms to spare were still lost.
- **Still open,** by reading: A sender does not know the delay of later hops, so its pacing can make a relayed message late.
- **Tests:** `ShortDownlinkQueueTrackTest.PacingLeavesAMessageTimeToArrive` and `pacing_makes_messages_late`.
