# Bug: a slow last hop is never measured

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Promise.** Bandwidth goes to streams in rank order, and a viewer is told when it lacks bandwidth.
- **Trigger.** A viewer ranks 11 Mbps of layered streams, on a line of 2 to 5 Mbps with a queue of 50 ms.
- **How it showed.** In about one session of nine, the status said "it is sent 11.1 of 4000.0 Mbps", for up to the minute
  that was observed. The top rank lost 15 to 55% of its layer 0 as `no_frames` or `late_frames`, and over 80% if it was
  inter-coded. One session showed it behind `tc tbf`. None did with a queue of 200 ms.
- **Cause.** `find_last_overflow_time` leaves delayed losses to `OverloadDetector`, which sees no standing queue because
  it drains between frames. `find_burst_overflow` measures such lines, but ran only for paths between sites.
- **Fix.** It runs for the paths of viewers and cameras too. The uplink's rate counts only if the path uses the uplink.
- **Measured** in the simulator, with 3 to 6 seeds for each setting:

  | Last hop | Quality before | After |
  | --- | --- | --- |
  | 6 Mbps, queue of 50 ms | 0.42 | 0.59 |
  | 8 Mbps, queue of 50 ms | 0.52 | 0.82 |
  | 10 Mbps, queue of 50 ms | 0.75 | 0.87 |

  Enabling the detector changed no result in 75 settings with random loss and jitter, Wi-Fi, token buckets, dips of
  0.5 to 11 s, or a TCP transfer. With real processes, all 18 sessions of the case kept their top rank.
- **Test.** `NetworkChangesTest.ALastHopWhoseQueueOverflowsAndDrainsInEveryFrameIsMeasured`, and
  `slow_last_hop_is_never_measured`, which stays marked as intermittent because it depends on real time.
