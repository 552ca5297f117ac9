# A takeover forgets the subscription to a stalled track

- **Found by:** An independent tester (a model), in a review of [this fix](bug-paused-publisher-loses-messages.md).
- **Promise:** Sites stay subscribed to a stalled track, and get its next messages (docs/tracks.md).
- **Symptom:** A relay carried a track of 50 messages a second over two links of 40 ms, and its publisher stalled for
  5 s. If the subscribing site's active gateway crashed meanwhile, the first 8 or 9 messages after the stall were lost.
  A crash at the relay, a changed route or a relay of 0.3.0 cost 4 or 5. One run without a relay lost none.
- **Cause:** By reading, a standby does not inherit `DataSubscriptionHistory`, and that history holds only former parents.
- **Fix:** A stalled track has an ended route. A site that needs the track subscribes at that route's parent too, unless the publisher has
  reported its exit. That needs no state from a predecessor.
- **Tests:** `ATakeoverKeepsTheSubscriptionToAStalledTrack`, and the case `takeover_forgets_stalled_track`.
