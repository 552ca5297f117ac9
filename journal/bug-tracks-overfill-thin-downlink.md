# Bug: tracks overfill thin downlink

- **Found by** an independent tester (a model), on 0.3.0.
- **How it showed.** A site with a 5 Mbps downlink subscribed to two 1.6 Mbps tracks, and lost all video and most
  messages while both were listed as `available`.
- **Cause.** Only the sender's uplink had a budget.
- **Fix.** `DataDownlink` admits subscriptions while two copies of each fit half the configured downlink, and the others
  are listed as `bandwidth`. Cost: a track that would just fit the downlink is refused. A link that is slower than both
  sites' settings is still not budgeted.
- **Test.** `DataTracksTest.SubscribesOnlyToTheTracksThatTheDownlinkHolds`.
- **Expected failure for the open part:** `track_overfills_slow_link`. On a link of 2 Mbps, a track of 1.6 Mbps is
  `available` while 14 to 180 of 500 messages arrive, and a stream of 0.24 Mbps gets no frame and is `unreachable`.
