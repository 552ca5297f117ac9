# Bug: outside subscribers fill uplink

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** 30 viewers outside studio a listen to its 256 kbit/s track over its 20 Mbps uplink, while site b watches
  one 3 Mbps camera.
- **How it showed.** The test expected at least 135 of 150 frames at b and at most 22 Mbps in both directions together;
  got 0 frames (unreachable/no_frames) and 36.6 Mbps.
- **Cause.** `data_track_service.cpp` sends each packet to each subscriber with no budget, redundantly, and
  from the standby too (4 copies); the bytes are charged to the uplink and go ahead of frames. Only DataSender (site to
  site) has the 10% bucket.
- **Fix.** `DataAllocator` gives outside subscribers what the sites leave of the 10% share, as one copy each and then up
  to 4. `DataSender` sends them, so only the serving gateway does, and its successor repeats the newest packets. A
  subscriber that does not fit sees the track's state `bandwidth`. The bytes now count as control traffic, which frames'
  admission subtracts.
- **Cost.** This uplink now serves 4 of the 30 listeners, even while it is otherwise idle.
- **Test.** `OutsideViewerTest.ListenersGetWhatTheSitesLeaveOfTheShareForTracks`.
- **Failed attempt.** With at most two copies, an independent tester (a model) lost 1% of the messages at 10% packet
  loss. `OutsideListenerTest.AnIdleShareGivesFourCopiesAgainstLoss` covers that.
