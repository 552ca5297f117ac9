# Pacing makes timely track messages late

- **Found by:** An independent tester (a model).
- **Symptom:** Messages of 8,192 bytes with 30 ms to spare crossed a downlink of 5 Mbps. None of 38 was delivered, and all
  38 without pacing.
- **Cause:** A regression of [the pacing of fragments](bug-large-message-overflows-short-queue.md). It interleaves the copies,
  which doubles the time until a message is complete, and it ignored the message's deadline.
- **Fix:** `DataSender::pace_copies` takes at most half the time that remains after the hop's delay and transfer.
- **Failed attempt:** Without counting the transfer, messages with 20 ms to spare were still lost.
- **Second fix:** Through a relay of 5 Mbps, still 0 of 12 such messages arrived. The sender now counts the delay to the
  most distant site within the deadline, and three runs delivered 12, 10 and 12.
- **Cost:** One site near the deadline shortens the pacing toward all sites.
- **Tests:** `ShortDownlinkQueueTrackTest.PacingLeavesAMessageTimeToArrive`, `pacing_makes_messages_late`,
  `TrackBurstTest.PacingTowardASlowRelayLeavesTimeForTheNextHop` and `pacing_makes_relayed_messages_late`.
