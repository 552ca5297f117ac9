# Full downlinks overflow, and lose frames of every layer

- **Found by:** An independent tester (a model), in the simulator. Real processes confirmed it.
- **Symptom:** With rented relays, six of eight studios' downlinks overflowed their queues. Lost frames and broken chains cost 7 points,
  and each viewer had 70 to 90 layer drops a minute.
- **Cause:** The relays' probes arrived at the whole rate of a busy downlink. Admission also filled 95 to 97% of it with mean rates,
  which left no room for the key frames and rate steps of several senders.
- **Fix:** The receiver limits probes to what its frames leave, and admits up to 15% less while its queue overflows.
  [The measurements](../downlink-headroom.md) show what remains: 2.1 to 3.6 points, and 27 to 38 drops.
- **Cost:** About 1.2 points more are refused. A feedback block is a few bytes longer while the downlink is over 10% busy.
- **Tests:** `FullDownlinkTest.KeyFramesAndRateStepsOfSeveralSendersRarelyOverflowItsQueue` and
  `RelayProbeTest.NoProbeExceedsWhatFramesLeaveOfADownlink`.
