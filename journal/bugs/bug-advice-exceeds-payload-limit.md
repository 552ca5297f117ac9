# Bug: the advised frame size exceeds the payload limit

- **Found by** an independent tester (a model).
- **How it showed.** On a path that carries any frame in time, the advice was 8,388,864 bytes, and publishing that many
  failed.
- **Cause.** The gateway limits its advice to the largest frame, which includes the envelope.
- **Fix.** The library limits it to `VIEWCAST_MAX_PAYLOAD_SIZE`.
- **Test.** `advice_exceeds_payload_limit`.
