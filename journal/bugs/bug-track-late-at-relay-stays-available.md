# A track that is late upstream stays `available` and delivers nothing

- **Found by:** A developer (a model), by reading.
- **Symptom:** Messages miss their deadline at the publisher, its gateway or a relay. Subscribers get none, and the
  track's state stays `available`.
- **Cause:** Only the subscriber and its own gateway detected lateness, from packets that reached them. Each earlier hop
  dropped a late packet without a trace, and a gateway did not monitor its own site's tracks.
- **Fix:** A gateway monitors local tracks too, and forwards one late packet per 250 ms of capture time to its child
  sites, which never deliver it. A publisher still discards a late message, but its idle reports state the sequence
  number, so a subscriber counts a reported message that has not arrived as late.
- **Rejected:** A relay that advertises `unreachable` loses its subscribers, and with them the packets that would end the state.
- **Cost:** Up to four late packets a second on each edge. A track with few messages is also `unreachable` after two
  consecutive ones were lost, until the next arrives. A relay before 0.4.0 forwards no sample, and the track `dancers`
  has no idle reports.
- **Tests:** `LateRelayTest`, `DataSubscriberTest.ATrackIsUnreachableWhileOnlyIdleReportsTellOfItsMessages`.
