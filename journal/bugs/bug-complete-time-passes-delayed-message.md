# `complete_time_us` passes a message whose publication is delayed far more than the previous one's

- **Found by:** A developer, by reading; reproduced by an independent tester (a model).
- **Promise:** Every message that was captured up to `complete_time_us` has been polled (docs/tracks.md).
- **Symptom:** A message that was published 3 s after its capture lay 2.6 s before a complete time that the subscriber had
  already read. A recorder can therefore end without it.
- **Cause:** An idle report allows for the previous message's delay plus the deadline. A program may state any earlier time.
- **Fix:** Open. A publisher would have to declare its highest delay, and have later messages refused.
- **Test:** `complete_time_passes_delayed_message`, which is expected to fail.
