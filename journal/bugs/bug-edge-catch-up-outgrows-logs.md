# Subscribers behind edges lose reliable messages when the tracks' share is nearly full

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** An uplink of 80 Mbps carried a track of 400 messages a second to one site and two edges. After a cut of 45 s, each edge fetched about 120
  messages a second, and 3,000 to 6,000 became `lost` gaps. With 200 Mbps none was lost.
- **Cause:** Live copies for edges and outside subscribers may fill the share, and their repairs displaced no copy for a site. The catch-up then
  lasts until the messages behind the missing one exceed the 32 MiB of a log.
- **Fix:** Partial. While an edge gets repaired packets and the share is full, `DataSender` drops backup copies, the further copies for other outside
  viewers, and the second copies for a site without a standby or packet loss. The share is unchanged. The tester's script then lost nothing, in one run.
  In the simulator, 13 s after a cut of 6 s, two edges had delivered all 8,400 messages, against 2,757 and 3,111 before.
- **Cost:** During such a catch-up, a failed route or the first losses of a clean link can cost a site live messages.
- **Rejected attempt:** Displacing the second copies of every site also let the edges catch up in the other two tests. But the site then lost 44 of
  8,400 live messages when its gateway crashed, and 28 on a link with 1% loss, against none.
- **Still open:** The rate is too low if the sites need their second copies, if many edges catch up together, and for outside subscribers, who could
  otherwise take a site's redundancy at will. It would have to come from the frames, or from admitting fewer edges.
- **Test:** `EdgeCatchUpTest`. Its expected failure and that of `OutsideSubscriberLineTest` show the slow catch-up that remains, and not the loss itself.
