# A take without a gracefully stopped studio was complete

- **Found by:** An independent tester (a model).
- **Symptom:** A studio's gateways got SIGTERM, while its camera with a pose and its recorder kept running. `take
  start`, `take stop` and `take merge` at another studio exited with 0 and did not name it, although `status` reported
  it as critical. After SIGKILL, all three exited with 1.
- **Cause:** `DataNeighborTable::list_unreachable_sites` omits a site that has left, and `SpaceMonitor::read_space` had
  no other record of it. A graceful stop does not tell a closed studio from a reboot.
- **Fix:** A viewer's catalog names the listed sites that have stopped, in `absent_sites`. A recorder expects them like
  unreachable ones, and the commands and `merge` say that they were shut down.
- **Relays:** A recorder excused a site only if it had seen that site without a source. So a relay that was down since before the
  recorder's start failed every take, and the fix would have added the stopped ones. `bundle` now lists the sites without a camera
  or track in each gateway's file, and `absent_sites` marks them. With an earlier bundle, such a relay fails the take.
- **A second tester** (a model) found that an office that lists only the track `take` failed the takes while it was closed. It now
  counts as a relay: `Regression.recording.closed_command_site_fails_takes`.
- **Not chosen:** Adding stopped sites to `unreachable_site_names` would change `list_unreachable_sites` of the SDK and the verdict
  of `record`, whose manuals exclude them.
- **Test:** `Regression.recording.take_omits_gracefully_stopped_studio`,
  `SiteRosterTest.AStoppedSiteIsExpectedUnlessItIsARelayThatNeverHadASource` and
  `DataTrackCatalogTest.ItNamesTheListedSitesThatHaveStoppedAndTheAbsentRelays`.
- **Cost:** Every take is incomplete while a listed studio is closed. A catalog without absent sites has the same bytes as before.
