# Subscribers behind edges lose reliable messages when the tracks' share is nearly full

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** An uplink of 80 Mbps carried a track of 400 messages a second to one site and two edges. After a cut of 45 s, each edge fetched about 120
  messages a second, and 3,000 to 6,000 became `lost` gaps. With 200 Mbps none was lost.
- **Cause:** Live copies for edges and outside subscribers may fill the share, and their repairs displaced no copy for a site. The catch-up then
  lasts until the messages behind the missing one exceed the 32 MiB of a log.
- **Open. Two attempts** let an edge's repairs displace copies for sites:
  - With the second copies of every site, the edges caught up. But the site lost 44 of 8,400 live messages when its gateway crashed, and 28 on a link
    with 1% loss, against none.
  - With only backup copies, and the second copies for a site without a standby or packet loss (5eb353fc), the tester's script lost nothing in one run. That does not help
    sites with a standby, which is the usual setup. It also breaks the promise that the audience takes only what studios leave, so it was undone.
- The rate would have to come from the frames, or from admitting fewer edges.
- **Test:** the expected failures of `EdgeCatchUpTest` and `OutsideSubscriberLineTest` show the slow catch-up, and not the loss itself.
