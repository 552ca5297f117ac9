# Bug: tracks overfill thin downlink

- **Found by** an independent tester (a model), on 0.3.0.
- **How it showed.** A site with a 5 Mbps downlink subscribed to two 1.6 Mbps tracks, and lost all video and most
  messages while both were listed as `available`.
- **Cause.** Only the sender's uplink had a budget.
- **Fix.** `DataDownlink` admits subscriptions while two copies of each fit half the configured downlink, and the others
  are listed as `bandwidth`. Cost: a track that would just fit the downlink is refused. A link that is slower than both
  sites' settings is still not budgeted.
- **Test.** `DataTracksTest.SubscribesOnlyToTheTracksThatTheDownlinkHolds`.
