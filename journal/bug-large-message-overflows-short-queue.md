# A large track message overflows a short queue

- **Found by:** An independent tester (a model).
- **Symptom:** Messages of 8,192 bytes, two a second, do not pass an idle downlink of 5 Mbps with a queue of 10 ms. The
  track's state is `available`. With 10 Mbps and 5 ms, 1 of 40 arrived.
- **Likely cause:** `DataSender` sends a message's ten fragments back to back, and their next copies 3 ms later, so each
  copy loses its last fragments. The mean rate is far below the estimate, so no limiter refuses the track.
- **Fix:** None yet, and not attempted.
- **Test:** The expected failure `large_message_overflows_short_queue`.
