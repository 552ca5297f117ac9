# A stale peer address fails every wildcard recording

- **Found by:** An independent tester (a model).
- **Symptom:** `record --track '*/music'` had every track of a fully connected space, and exited with 1: "a configured
  peer was unreachable". The message does not name the address. A site without `public_addresses` that has stopped
  gracefully has the same effect on a gateway that lists it without a name.
- **Likely cause:** `DataTrackService::list_unreachable_sites` counts a `[[peers]]` entry without a name as an unknown
  site unless one of its addresses is connected or announced.
- **Fix:** A peer without a name counts only if the gateway has more peers than it knows other sites.
- **Test:** `DataTrackCatalogTest.AStaleAddressOfAConnectedSiteIsNoUnreachableSite`, and the case
  `stale_peer_address_fails_wildcard_recording`.
- **Remaining:** An unanswered address is the same whether it is stale or cut off, so the count can err either way for a
  site that no member has ever reached. Naming the peer removes the doubt.
