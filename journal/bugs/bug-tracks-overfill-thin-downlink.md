# Bug: tracks overfill thin downlink

- **Found by** an independent tester (a model), on 0.3.0.
- **How it showed.** A site with a 5 Mbps downlink subscribed to two 1.6 Mbps tracks, and lost all video and most
  messages while both were listed as `available`.
- **Cause.** Only the sender's uplink had a budget.
- **Fix.** `DataDownlink` admits subscriptions while two copies of each fit half the configured downlink, and the others
  are listed as `bandwidth`. Cost: a track that would just fit the downlink is refused.
- **Test.** `DataTracksTest.SubscribesOnlyToTheTracksThatTheDownlinkHolds`.

## A link that is slower than both sites' settings

- **How it showed.** On a link of 2 Mbps, a track of 1.6 Mbps was `available` while 14 to 180 of 500 messages arrived,
  and a stream of 0.24 Mbps got no frame. In the simulator the stream stayed away even after the link had recovered,
  since the unpaced track exceeded the estimate and left no room for a probe.
- **Fix.** `DataLinkLimiter` limits a link's tracks to 75% of its estimate, once they have exceeded the estimate and lost
  packets for 2 s. If they exceed it without loss, it raises the estimate. A plain budget was rejected, because a stale
  estimate would then cost messages on a healthy link. The loss toward the standby must count: a full queue passed every
  first copy and dropped the second.
- **Cost.** The first 2 s still lose messages and frames. A limited link counts declared rates, not actual ones.
- **Test.** `DataTracksTest.ATrackThatOverfillsASlowLinkIsRefusedUntilTheLinkRecovers` and `DataLinkLimiterTest`.
  `ATrackAboveAStaleEstimateLosesNothingAndLetsFramesReturn` is a control, which passes without the fix too. They
  replace the case with real processes. That case then
  refused the track in 3 of 3 runs, and gave 150, 150 and, on an overloaded machine, 121 of 150 frames.
