# The time that pacing costs

Simulated means of 12 generator seeds, unless stated otherwise.

## Inside a studio

**Problem.** A gateway divided its socket buffer equally. With Linux's default, each of ten cameras got 100 Mbps, so a key
frame of 1 MB took 83 ms although the other cameras had finished after 10.

| option | outcome |
| --- | --- |
| A socket for each camera | Not built: more system calls, and timestamps to merge |
| A window instead of the rate | Not built: it would hold a Wi-Fi viewer to one buffer per round trip |
| The rate, and credit on top of it while a burst lasts | Chosen. A stalled receiver grants none, a large buffer needs none, and older senders ignore it |

The key frame now takes under 19 ms; the whole tick needs 17.6 ms at 1 Gbit/s. With half of Linux's default it takes up to 25 ms.
`ample_day`, seed 1: 0.840 before, 0.955 with credit, and 0.961 with an 8 MiB buffer in the simulator, where no credit is sent.

## In the uplink

An urgent frame waits behind the paced backlog at every hop.

| backlog of uplink / links | `studio_day` | `studio_day_low_delay` |
| --- | --- | --- |
| 3.5 and 10 ms in turn / 10 ms | 0.630 | 0.740 |
| 5 / 5 ms | 0.635 | 0.746 |
| 3.5 / 10 ms | 0.636 | 0.748 |
| 3.5 / 3.5 ms | 0.636 | 0.747 |

Only the uplink matters. Its backlog is now 3.5 ms while the configured rate is confirmed: +1.0 and +0.8 points on a later
commit, and +0.3 to +1.7 in six alternating testbed pairs of `studio_day`. On `spin_storm` and `rehearsal` the testbed's quality
stayed, but the median latency changed by -1 to +10 ms, probably because the uplink ran empty after late wakeups. The backlog
now follows their 99th percentile instead of the 98th; nine more pairs then differed by -5 to +11 ms. With source routing,
three testbed pairs of `studio_day` differed by -1.3, -0.4 and +0.7 points, and the emulator fell behind in the first two.

## Probes

They are 3% of the bytes of `studio_day`, but 81% of them precede the first frame; afterwards they are 0.55%.

| change | `studio_day` / `studio_day_low_delay`, in points | kept |
| --- | --- | --- |
| No link probe after 2 s, as a bound on the gain | +0.05 / +0.3 | no |
| Probes of 20 ms: half the bytes, twice the median error | -0.1 / -0.1 | no |
| A budget of 5% of the unused uplink, and no third probe of a bounded link | 0.0 / +0.1; `flash_crowd` within its noise | the budget |

## Payload share

Whole 15 Mbps streams fill 90% of a 200 Mbps link. A thirteenth needs all overhead under 2.6%, and IP, UDP and the
authentication tag alone take 2.9%. With three layers the remainder is used: 92.7 to 95.7% over four seeds.
