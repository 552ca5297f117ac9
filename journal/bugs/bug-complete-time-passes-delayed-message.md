# `complete_time_us` passes a message whose publication is delayed far more than the previous one's

- **Found by:** A developer, by reading; reproduced by an independent tester (a model).
- **Promise:** Every message that was captured up to `complete_time_us` has been polled (docs/tracks.md).
- **Symptom:** A message that was published 3 s after its capture lay 2.6 s before a complete time that the subscriber had
  already read. A recorder can therefore end without it.
- **Cause:** An idle report allows for the previous message's delay plus the deadline. A program may state any earlier time.
- **Fix:** Open. Until the call, a publisher that is about to state an old capture time equals one that stays silent. The complete time
  must advance for the second, or no recording of a silent track would end. So the message can only be refused, shifted or late.
- **Tried, and reverted:** Refusing a message from before the last report loses a stalled source's backlog, which 0.5.0 delivers.
  It failed `CountsTheMessagesThatNoGatewayHasAcknowledged`. Shifting its capture time and widening its error passed the 31 tests of
  publishers and stalls. But that only hides the bug: the recording still ends without the message, and later ones store a false time.
- **Why no design holds:** Take two runs that are equal up to a time T. In the first, the program stays silent. In the second, it publishes
  at T with the capture time C, which the API permits to be an hour earlier. Every process sees the same before T, so it states the same complete
  time in both. A complete time that is never passed must therefore trail by an hour, and so would the end of each take. A closing
  handshake with the publisher does not help, since the library knows no more than the gateways do.
- **What remains:** A new option with which a publisher declares its highest delay.
- **Test:** `complete_time_passes_delayed_message`, which is expected to fail.
