# Tracks stay `available` after the subscriber's only gateway has died

- **Found by:** An independent tester (a model).
- **Symptom:** `list_tracks` said `available` 18 s after the only gateway of the subscriber's site was killed.
- **Cause:** `DataSubscriber` keeps the last catalog, so that a failover interrupts nothing, and reported its states for good.
- **Fix:** Once no active gateway has been heard for 2 s, every listed track is `unreachable`.
- **Tests:** `DataTracksTest.ATrackIsUnreachableWhileTheSubscribersOnlyGatewayIsDown`, and
  `tracks_stay_available_without_gateway`.
