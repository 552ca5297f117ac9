# A wildcard hid a track that delivered nothing

- **Found by:** An independent tester (a model).
- **Symptom:** `record --track '*/music'` exited with 0 without the music of a studio that was cut off or off the air.
- **Cause:** One match satisfied a pattern, and only messages made a track known.
- **Fix:** Every listed match is expected. Without a message, it is missing if it is audio or was unavailable for over
  `--max-gap-s`.
- **Test:** `TrackCompletenessTest.AWildcardLacksAListedTrackThatIsUnavailable`.

## A track that was never listed

- **Symptom:** The same, if the studio was cut off before the recording began.
- **Cause:** A gateway lists no track of a site that it cannot reach, and did not say that its list was partial.
- **Fix:** The viewers' catalog names the known sites without a route (`viewcast_track_client_list_unreachable_sites`).
  `record` exits with 1 if a wildcard covers one for over `--max-gap-s`.
- **Failed attempt:** Names alone missed the tester's case, whose `[[peers]]` have only addresses.
- **Test:** `DataTrackCatalogTest` and
  `TrackCompletenessSiteTest.OnlyAWildcardLacksTheTracksOfAnUnreachableSite`.
- **Cost:** A site that has crashed or never started looks the same as one that is cut off, so it fails such a recording
  too, even if it has no track. One that stopped gracefully does not.
- **Remaining:** A gateway cannot know of a site that no member has told it of, and that is not among its `[[peers]]`.
  Its files and packets are the same as in a space without that site, where the take is complete, so no verdict is
  right for both. `wildcard_recording_misses_unknown_site` is the expected failure. A gateway of 0.3.0 lists no site.
- **A stale address** of a peer without a name [also fails the recording](bug-stale-peer-address-fails-wildcard-recording.md).
