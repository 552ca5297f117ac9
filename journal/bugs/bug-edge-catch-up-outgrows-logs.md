# Subscribers behind edges lose reliable messages when the tracks' share is nearly full

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** An uplink of 80 Mbps carried a track of 400 messages a second to one site and two edges. After a cut of 45 s, each edge fetched about 120
  messages a second, and 3,000 to 6,000 became `lost` gaps. With 200 Mbps none was lost.
- **Cause:** Live copies for edges and outside subscribers may fill the share, and their repairs displace no copy for a site. The catch-up then
  lasts until the messages behind the missing one exceed the 32 MiB of a log.
- **Fix:** None, and none was built. The rate would have to come from the sites' second copies, which cover a crash, or from admitting fewer edges.
- **Test:** `OutsideSubscriberLineTest.ExpectedFailureLiveCopiesLeaveRepairsLessThanHalfOfTheTracksRate` shows the cause.
