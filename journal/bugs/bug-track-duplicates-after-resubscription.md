# Track messages were delivered twice

- **Found by:** An independent tester (a model).
- **Symptom:** 26 to 28 duplicates, and reversals, when a client cleared and set its subscriptions while a standby
  gateway stalled.
- **Cause:** Unsubscribing erased the buffer, and with it the last delivered sequence number.
- **Fix:** The buffer of an unsubscribed track stays, without its messages.
- **Test:** `DataSubscriberTest.ACopyIsNotDeliveredAgainAfterResubscribing`.
