# Longer routes are taken for a full downlink

Fixed. Found by an independent tester (a model).

A site receives 14.4 Mbps from three sites on a downlink of 18 Mbps, and all three paths become 45 ms longer at once. In 6 of 13 runs, one top layer was refused as
`downlink_full` for 15 to 60 s. That never happened in 7 runs before [the headroom](../downlink-headroom.md). With and without it, the estimate itself fell to 1 to 5 Mbps for 15 s in a
third of the runs.

**Cause,** from simulated traces. A step on every path counts as a standing queue for the 6 s until the minimum transit time follows. That has two effects:

- The headroom rises to its limit, and takes 30 s to decay.
- The arrival rate counts as the capacity. Each decrease lowers the admitted rate, which the next measurement then finds: 13.2, 8.5 and 4.9 Mbps within a second. The
  estimate stayed there, because frames of layer 0 are too small to show a faster line, and too many for it to count as idle.

**Fix.** A rise of the headroom is withdrawn if every path stays late for 1 s without loss. When `BaseTransitTime` takes a constant delay for a route, the minimum
follows at once. If the arrivals then leave a quarter of the estimate unused, the estimate from before the delay returns.

With the first part alone, steps of 45 and 80 ms cost intra-coded layers at most 0.1 s of quality in 16 simulated runs. Before, 7 of them lost 1.6 to 2.2 s.

**The first seconds.** The estimate could still fall for 4 to 6 s, since a route is recognized only after 3.5 s. The arrivals tell sooner: a queue of their own spaces
them evenly, whereas here the bursts reached 16.3 to 17.2 Mbps around a mean of 15. A lossless interval whose bursts exceed both its mean by 4% and three quarters of the
estimate now lowers nothing. A first version required bursts within 10% of the estimate, which one interval of seed 1 missed; a bin of 12 ms is too coarse for that.

**Still open.** With inter-coded layers this load causes real queues, so the
headroom refuses a layer in some runs, also before any step.

**Tests.** `LongerRoutesTest`, and the case `longer_routes_lower_downlink_estimate`.

**Cost.** With this fix and those of the near tunnel, the top layer and the edges' standby, `studio_day` had a `view_quality` of 0.704 instead of 0.703. That is one simulated
run each, of seed 101 at a fifth of the rate.
