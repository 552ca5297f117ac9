# A complete take lacked the director's voice after her line stalled

- **Found by:** An independent tester (a model).
- **Symptom:** A director talked during a take, and her TCP line stalled for 1.2 s. The take lacked 0.46 s of her voice, and
  `take stop` and `merge` called it complete.
- **Cause:** `PageTracks::publish_message` charged the backlog at its arrival, and refused what exceeded the burst of 400 ms. A refused
  message takes no sequence number. Native publishers already had credit for the time of a stall.
- **Fix:** A page's message may use the rate that its track has left unused since its capture, for up to 10 s.
- **Open:** A page closes its sockets to a gateway that is silent for 3 s, and drops her voice until it has reconnected. The gateway
  numbers the messages, and cannot tell that from a page that was reloaded, which must not fail a take.
- **Test:** `PageTracksTest.TheBacklogOfAStalledLineUsesTheRateOfTheStall`, and
  `PageTracksTest.ExpectedFailureAPageThatReconnectsContinuesItsSequenceNumbers` for the open part.
