# A link that heals withdraws a relayed track

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** When the direct link to a track's site returns, the track at times leaves the list for 0.1 s. An outside
  subscriber then loses 2 or 3 messages of 50 a second, although the route through a relay works.
- **Cause:** `DataTrackService::update_tracks` sends an empty catalog to a site without a link. If the receiver's link
  opens before the next catalog arrives, `DataRouter::list_candidates` takes the empty one for a withdrawal, and drops
  the relays' routes too. The gateway sends no copies of a track without a route.
- **Fix:** For the first 2 s of a link, the source's catalog does not override the relays' routes. The receiver decides,
  so the sender may run 0.3.0.
- **Cost:** A track that ends in those 2 s stays listed until the relays withdraw it too.
- **Test:** `DataTrackCatalogTest.ARelayedTrackStaysListedWhenTheDirectLinkReturns`,
  `healed_link_withdraws_track`.
