# A site that only dials hides an unreachable peer from `record`

- **Found by:** An independent tester (a model), as a regression of the fix for a stale peer address.
- **Symptom:** A gateway lists one unnamed peer, which has been cut off since the start. A third site dials the gateway.
  `record --track '*/music'` lacks the peer's track, and exits with 0. Without the third site it exits with 1.
- **Likely cause:** `list_unreachable_sites` compares the number of peers with that of all known sites. A site without
  public addresses counts too, although it can be no configured peer.
- **Fix:** That count is [undone](bug-stale-peer-address-fails-wildcard-recording.md).
- **Test:** `DataTrackCatalogTest.ASiteThatDialsInHidesNoUnreachablePeer`, and the case
  `dial_out_site_hides_unreachable_peer`.
