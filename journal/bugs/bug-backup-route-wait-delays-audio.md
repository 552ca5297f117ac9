# Bug: the wait for a backup route delays audio

- **Found by** an independent tester (a model). 0.3.0 passes the test.
- **Promise.** `audio receive` plays the messages that arrive in time at `--delay-ms`.
- **Trigger.** The subscriber's own link fails for 30 to 50 ms. The track's route takes 20 ms, and its backup 260 ms.
- **How it showed.** In 3 of 3 runs, the track then played 306 ms after capture instead of 150 ms. In another run, the
  output had silences of 225 and 320 ms, against at most 45 ms with 0.3.0.
- **Cause.** `DataBuffer::get_release_time` holds later messages for the backup route, which does not repair a loss on
  the last hop. `PlayoutDelay` takes that wait for the track's latency.
- **Insufficient.** ec3c8db0 only shortened the wait. The case then passed with `--delay-ms 150`, but with 100 the track
  played 266 ms after capture. The case now uses 100.
- **Fix.** Each gateway writes into `DataPacket::preceding_packet_count` how many packets directly before this one it has
  received. If they cover a subscriber's whole gap, the gateway drops the backup route's copies as duplicates, so the
  subscriber waits only `kReorderTimeout`. If the gateway lacks one of them, the wait stays. A count, unlike a flag, needs
  no rule for when the gateway's gap stops being repairable.
- **Result.** The case passed 7 of 7 runs.
- **Cost.** One byte per packet.
- **Limits.** The long wait remains behind a 0.3.0 gateway, which omits the field, after a gap of more than 255 packets,
  and after a loss between sites, whether or not the backup route repairs it.
- **Tests.** `backup_route_wait_delays_audio`, `DataSubscriberTest.DoesNotAwaitTheBackupRouteAfterALossOnTheLastHop`,
  `DataSubscriberTest.AwaitsTheBackupRouteIfTheGatewayLacksOneOfTheMissingPackets` and
  `DataTrackServiceTest.APacketStatesHowManyOfItsPredecessorsThisGatewayHas`.
- **Changed test.** With this fix, the expected failure of `ShortDownlinkQueueTrackTest` delivered 20 of 20 messages
  through its 20 ms queue. That bug remains: queues of 15, 21 and 22 ms passed 4, 1 and 15. The test now sums the queues
  of 15, 20 and 21 ms.
