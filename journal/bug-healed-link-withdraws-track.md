# A link that heals withdraws a relayed track

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** When the direct link to a track's site returns, the track at times leaves the list for 0.1 s. An outside
  subscriber then loses 2 or 3 messages of 50 a second, although the route through a relay works.
- **Cause:** `DataTrackService::update_tracks` sends an empty catalog to a site without a link. If the receiver's link
  opens before the next catalog arrives, `DataRouter::list_candidates` takes the empty one for a withdrawal, and drops
  the relays' routes too. The gateway sends no copies of a track without a route.
- **Open.** No fix was tried.
- **Test:** `healed_link_withdraws_track`.
