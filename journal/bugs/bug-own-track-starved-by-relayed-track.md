# Bug: own track starved by relayed track

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** lon relays a track from nyc to ber, which is 10 ms faster than their direct link. Then lon publishes its
  own track.
- **How it showed.** The test expected deliveries at another site, or LimitError; got 387 successful calls, 0 LimitError
  and the deliveries {'nyc': 0, 'ber': 0}.
- **Cause.** Admission counts only the site's own tracks (`data_publishers.cpp`), while the allocator keeps
  older relayed edges first (`data_allocator.cpp`).
- **Fix.** The allocator serves one subscription of each local track before all others, which is what the admission
  assumes. Cost: the displaced site changes its parent, and loses messages meanwhile unless it has a backup route.
- **Test.** `DataTracksTest.ASitesOwnTrackDisplacesARelayedOne`.
