# Bug: camera and viewer never recover from slow LAN, WAN never recovers from shaper

- **Found by** an independent tester (a model), on 0.3.0, as `camera_never_recovers_from_slow_lan`,
  `viewer_never_recovers_from_slow_lan` and `wan_never_recovers_from_shaper`.
- **How it showed.** `tc tbf` limited a path with a 14 Mbps stream to 4 to 9 Mbps for 14 s. For minutes after its
  removal, viewers got 0 to 30 of 150 frames, with `no_frames` or a false `last_hop_full`.
- **Causes and fixes,** from traces of the fits. Each of the first four kept an estimate low indefinitely.
  1. A saturated sender never let the modelled token bucket refill, whereas a fit replays from a full bucket. The model
     predicted no queue, so a missing queue proved nothing. The periodic drain of `VirtualQueue` now includes the bucket.
  2. After four inconclusive probes, none was requested until the rate changed. A change needs two probes in one window,
     and periodic probes are too far apart. A large suspected increase now gets one confirming probe.
  3. With the largest bucket, the search tried rates up to fourfold without a bucket. For a burst of 40 ms, the highest
     predicts the same 10 ms queue as the current model. A link's search now also tries each rate with the bucket.
  4. Below about 5 Mbps, a saturated link's packets each exceeded `kQueueTolerance` with their own transfer time, so the
     `TransitBound` expired, and a constant backlog looked like none. Such a packet now renews a stale bound.
  5. A link that had failed twice at one rate waited 30 s for its next trial, and recovered after more than that. The
     interval is now half the age of that rate, and at most 24 s.
- **Failed attempt.** Retrying soon whenever a link is below half of its peak rate lost up to 3.6% of the top stream's
  frames behind a permanent shaper, without end.
- **Cost.** `TestNetwork` ran permanent shapers of 18 to 70 Mbps, as link and as last hop. With buckets of 15 and 64 kB
  nothing changed. With 500 kB, the top stream's loss rose from 1.0% to 1.6% in the first two minutes, and fell from 1.0%
  to 0.8% in the next two. See also the [limits](../../docs/capacity.md#limits).
- **Test.** `ShaperRecoveryTest`.
