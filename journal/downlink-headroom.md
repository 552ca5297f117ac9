# Why full downlinks overflowed

## Problem

With two rented relays, the eight studios' bottlenecks are their downlinks of 180 to 400 Mbps, each behind a queue of 50 ms. The
streams have three layers, two of them inter-coded. Lost frames and broken chains cost 7 points, and even layer 0 was lost. Real
processes confirmed it: at 0.15 of the rate, with an emulator that kept up, the downlinks dropped 2,005 to 3,737 packets in three runs.

A trace of every packet at two downlinks, in bins of 200 ms, showed two causes. The estimates of the capacity were right, and
duplicates and rejected frames stayed under 6% in every bin.

1. **Probes.** A relay's prior for a link is 4 Gbps. Its first measurement is the peer's downlink, far below that, so the link counted
   as recovering and was probed once a second for a minute. A downlink forbade probes only while its last 200 ms were 75% busy. Each
   probe arrived at the downlink's whole rate, and added 30 to 40 ms of queue. The bins with most drops were offered 135 to 149% of the capacity.
2. **Admission filled 95 to 97% with mean rates.** Key frames were often 20 to 30% of a bin, where the periodic ones explain 9%. With 5%
   spare, a burst of 25 ms takes half a second to drain, so the next one meets it. Each overflow breaks several chains, whose key
   frames cause the next overflow. A variant without relays overflowed too.

## Options

Simulated at a fifth of the rate, mean of two seeds. A difference under 0.5 points is noise. "Lost" is lost frames and broken chains.

| | quality | lost | layer drops a minute |
| --- | --- | --- | --- |
| Before | 86.4 | 5.6 | 59 |
| The planner fills 85% of every downlink | 85.8 | 5.2 | 67 |
| No link probe after the start, as a bound | 87.6 | 4.3 | 43 |
| The same, and the planner fills 85%; 78% | 88.8; 88.2 | 2.5; 2.2 | 29; 27 |
| The same bound, and the planner assumes a queue of 35 ms; three times the key frames | 88.1; 88.2 | 3.5; 3.8 | 34; 40 |
| The same bound, and no speculative frame to a full downlink | 88.0 | 4.0 | 46 |
| A probe limit, and headroom after a queue of 20 ms | 88.8 | | 29 |
| That headroom, and no probe for 5 s after it rises | 87.7 | | |

A lower fixed share alone gained nothing, because an emptier downlink allowed more probes. It also does nothing for auctioned layers,
and costs where traffic is smooth. The chosen design has two parts:

- The receiver states a **probe limit**: 110% of its capacity, less its frames' rate. A path whose estimate exceeds that is not probed,
  so a slow link still recovers up to what the downlink could use. The field is absent below a load of 10%.
- The receiver keeps **headroom**: 5% more for each 200 ms in which its queue overflows or exceeds 35 ms, up to 15%. It falls by 1% every 2 s.
  A threshold of 20 ms scored the same, but cost 2 points in a small space whose queue never overflowed. Thresholds of 25 and 60 ms, steps of
  10 and 15%, and a limit of 20% were within the noise.

## Results

The scenario at the full rate, with its own seed:

| | quality | lost | refused | layer drops | dropped packets |
| --- | --- | --- | --- | --- | --- |
| Neither part | 84.8 | 7.6 | 6.5 | 71 | 22,578 |
| The probe limit alone | 86.2 | 6.4 | 6.5 | 62 | 16,798 |
| The headroom alone | 86.3 | 4.8 | 7.8 | 59 | 15,396 |
| Both | 87.9 | 3.6 | 7.7 | 38 | 5,221 |
| Both, mean of two other seeds | 89.0 | 2.1 | 7.9 | 27 | 2,253 |

New generator seeds with two relays and downlinks of 160 to 400 Mbps, at half the rate, one run each. Nothing was tuned to them.

| variant | quality | lost | layer drops |
| --- | --- | --- | --- |
| Queues of 25 ms | 74.2 to 82.3 | 9.6 to 5.3 | 95 to 58 |
| Queues of 120 ms | 82.4 to 82.5 | 4.8 to 3.7 | 40 to 35 |
| Key frames of 6 times the size | 58.7 to 70.0 | 17.9 to 5.3 | 57 to 34 |
| Intra-coded layers | 90.9 to 91.6 | 1.2 to 0.5 | 80 to 42 |
| Two edges with 20 spectators; the studios' figures | 80.1 to 85.9 | 9.0 to 2.1 | 100 to 43 |
| 35 s, with a crash | 77.4 to 81.6 | 6.8 to 2.7 | 72 to 37 |

The spectators' own quality was 44 before and after. At half the rate, `studio_day` changed by -0.2 to +0.3 points on four seeds.
`hot_studio_day` lost 3.0 on its own seed, and gained 0.3 on average over eight others (-0.4 to +2.3). Seven other scenarios changed by
-0.4 to +0.1 in one run each. Spaces of 64 sites were not measured.

Real processes on four cores of a busy machine, at 0.15 of the rate and without standbys, in six alternating pairs with 0.5.0: quality rose
in every pair, from 79.6 to 82.4 on average and from 75.8 to 78.6 at worst. Layer drops fell from 70 to 45, and the worst run had 56.
The emulator fell behind in seven of the twelve runs, with a 99th percentile of under 3 ms. All promises held in every run.

## What stands in the way of 1.5 points

- 1.2 to 1.3 of the remaining points are `chain_after_join`: a site waits a round trip and more for its first key frame. That was
  1.6 before, and is still 1.2 when the planner fills only 78%. Without it, 0.8 to 2.4 points remain.
- The headroom follows the first overflow. A source whose ten cameras multiply their rate at once also overflows a downlink within one
  tick, a round trip before any receiver can answer. A queue of 20 ms as the trigger cut the dropped packets from 2,253 to 652, but gained no quality.
- A limit of 20% with an earlier trigger reached 1.8 points and 24 drops, but refused 0.7 points more, and quality fell by 0.4.

Not tried: a key-frame scheduler that knows the receivers' downlinks, and peak rates for the senders of a downlink that is not policed.
