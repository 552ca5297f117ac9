# A reliable subscriber that polled late lost messages without a gap

- **Found by:** an independent tester (a model).
- **Symptom:** After 80 publishers without a poll, the program got 67 messages and no gap.
- **Cause:** The subscription removed its oldest buffer even if that had messages.
- **Fix:** Such a buffer stays, with its descriptor. Past 1,024 of them or 64 MiB, the oldest become one `lost` gap.
- **Test:** `ALatePollYieldsEachMessageOrOneGapPastTheBacklogLimit`.
