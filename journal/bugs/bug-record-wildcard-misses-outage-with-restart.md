# `record` with a wildcard missed an outage in which the site's gateway restarted

- **Found by:** An independent tester (a model).
- **Symptom:** Within an outage of 4.5 s, a remote bridge started, sent a cue and stopped, and its only gateway
  restarted. `record` exited with 0 without the cue.
- **Cause:** The gateway lists the site of an idle link as unreachable after 3.2 s, and the recorder counted its 2 s
  from then. The restart lost the cue, which would otherwise have been fetched.
- **Fix:** The catalog also names the unreachable sites that have been silent for 2 s, and the recorder counts that
  time. A catalog has one byte more. An outage of 2 to 3.2 s can still pass: with one heartbeat a second, a single lost
  packet is also a silence of 2 s. So can one of up to 5.2 s if the site has no direct session, or only one direction
  fails.
- **Test:** `DataTrackCatalogTest.TheFirstListingOfAnIdleLinksOutageNamesItsSiteAsSilent`,
  `TrackCompletenessTest.AShortListingOfASilentSiteFailsAWildcard`.
