# A stale peer address fails every wildcard recording

- **Found by:** An independent tester (a model).
- **Symptom:** `record --track '*/music'` had every track of a fully connected space, and exited with 1: "a configured
  peer was unreachable". The message does not name the address. A site without `public_addresses` that has stopped
  gracefully has the same effect on a gateway that lists it without a name.
- **Likely cause:** `DataTrackService::list_unreachable_sites` counts a `[[peers]]` entry without a name as an unknown
  site unless one of its addresses is connected or announced.
- **Fix** for a site that has stopped or moved: an address counts as that of the site which last answered there, so only
  that site's own state decides (`DataTrackCatalogTest.APeerWithoutANameIsUnreachableUntilItAnswers`).
- **Remaining:** An address that has not answered since the gateway's start gives the same packets whether it is stale
  or that of a studio that is cut off. No verdict is right for both. Naming the peer removes the doubt.
- **Failed attempt:** Counting such a peer only if the gateway has more peers than it knows other sites. Another
  independent tester (a model) showed that a site which dials in then hides a peer that is cut off, so `record` exited
  with 0 without that studio. A false failure loses nothing, so the attempt was undone.
- **Test:** The expected failure `stale_peer_address_fails_wildcard_recording`, and
  `DataTrackCatalogTest.ASiteThatDialsInHidesNoUnreachablePeer`.
