# The latency beyond the fastest path

## Problem

`dancer_day` has ample capacity on average, yet its instants came 27 ms after their floor at the median, and 108 ms at the 99th
percentile. `ensemble_day` scored 0.94 with over 500 layer drops a minute in the testbed, and 0.99 with 107 in the simulator.

A temporary trace logged each frame's sender and arrival at each gateway. It divides an instant's added latency among the
spread of its rigs' phases, the detour of its last frame, that frame's queues, and the last hop. Unless stated, figures are
simulated, from one run of 16 to 21 s of generator seed 501. Seeds 501 to 504 were used for tuning.

## Roofline

An instant of `dancer_day` cannot be faster than the sum of these, at the median:

| part | ms |
| --- | --- |
| The spread of the rigs' phases, since latency counts from the earliest capture | 4 to 7 |
| A site's 6 to 9 streams of one source, at 200 Mbps | 4 to 7 |
| Waiting for the other sites' copies, half of the rest of the source's burst | 3 to 8 |
| Jitter, and the hops inside both studios | 2 |

That is 13 to 24 ms by seed, so the target of 13 needs favourable phases. Only the third row depends on the trees.

## What the trace showed

| | spread | detour | queues | last hop |
| --- | --- | --- | --- | --- |
| `dancer_day`, median | 5 | 2 | 15 | 0 |
| `dancer_day`, 99th percentile | 7 | 89 | 16 | 6 |
| The same in the testbed, median | 6 | 4 | 20 | 3 |

- **The tail was detours.** A join took the nearest holder, for its short round trip. A move cost as much as 50 ms of latency, so
  the copy stayed there.
- **Nearly every layer drop was one lost packet.** Its retransmission came a round trip later, when playout had gone on.
- **An uplink had no price until it was full.** In `ensemble_day`, three sources kept backlogs of 100 to 160 ms for seconds after a
  rise in rates or a takeover, while four uplinks were half idle.

## The gap between the testbed and the simulator

Two things multiply. A standing backlog makes frames arrive just before their deadline, with 4.5 ms left for the last hop.
The simulator's processes take no time, so those frames were in time. On a shared machine, late wakeups extend each gateway's
turn interval from 2 to 7 ms, and the viewer releases its instant earlier for fear of its own late wakeup. In the testbed, two
thirds of the drops were layers that reached the viewer's gateway within about 25 ms of the deadline, and missed their instant.

`simulate --wakeup-delay-ms` gives every process the host model. `ensemble_day` before the changes below:

| | added latency p50 | layer drops a minute | of which missed near the deadline |
| --- | --- | --- | --- |
| simulator | 43 | 62 | 8 |
| with a wakeup delay of 0.5 ms | 57 | 98 | 32 |
| with 1 ms | 60 | 142 | 76 |
| testbed, 8 cores of a loaded machine | 58 | 169 | 114 |

Other testbed runs on those cores had 231 and 732 drops, when the emulator's lateness was 3.3 and 3.9 ms at the 99th percentile.
The result depends that steeply on the host. The option does not model processes that compete for the same cores in bursts.

## Each change

`dancer_day`; each row adds to the one above.

| change | p50 | p99 | layer drops |
| --- | --- | --- | --- |
| Before | 20.4 | 126 | 20 |
| Parity on an idle uplink, below 95% utilization | 20.5 | 134 | 9 |
| A request's preferred delay is its viewers' earliest, not their mean; no lead for priority | 20.9 | 127 | 10 |
| Four times the latency cost, and a cost for any detour | 19.4 | 101 | 18 |
| The wait on the parent's uplink counts as latency | 17.6 | 60 | 10 |
| The same over 21 s | 18.6 | 59 | 11 |
| A steep cost above 70% utilization, and moves after a random wait | 19.0 | 58 | 6 |
| Parity up to full utilization, since prefetches fill an uplink | 19.4 | 57 | 3 |
| The same over 18 s, with the lead for priority again | 19.0 | 58 | 4 |
| A short backlog leaves by preferred time, peer after peer | 17.9 | 58 | 3 |
| Layer 0 has no precedence in such a backlog | 17.3 | 55 | 4 |
| Ten times the latency cost | 16.7 | 54 | 2 |

Without the random wait, the children of a source move in herds: 18.2, 98 and 16 on this seed, and 26.7, 108 and 31 on seed 502.
On `ensemble_day` with a wakeup delay of 0.5 ms, the changes up to the ninth row took 98 drops to 45.

**The turn interval** matters only on real processes. One testbed run of 16 s each, on a loaded machine:

| interval | p50 | p99 | layer drops | cores of all gateways |
| --- | --- | --- | --- | --- |
| 2 ms, extended on late wakeups | 37 | 146 | 40 | 2.0 |
| 2 ms | 36 | 179 | 82 | 2.5 |
| 1 ms | 29 | 114 | 21 | 2.9 |
| 0.5 ms | 24 | 72 | 6 | 2.9 |

A loop that is under 40% busy now uses 0.5 ms, and one that is 60% busy the old 2 ms, so a gateway's capacity is unchanged.

## What failed

- **The speed cost under scarcity** cost `studio_day` and `studio_day_scalable` 1.1 points each. It now fades with the space's price.
  Fading it with each parent's own price still cost 1.3 points, probably because that favours the expensive parents.
- **Unlimited moves for speed** kept 6 of 80 random forests from coming to rest, and moved an audience's planned trees. They now
  displace only prefetches, end after a few changes, and are off in large spaces.
- **Speed kept a stream on a fast relay that lost frames**, and a stored fault schedule failed. Streams with an inter-coded layer now have no speed cost,
  and 2 s of steady loss override it. Letting any recent loss or any price at the parent override it cost 2 ms, and 15 ms at the 99th percentile.
- **Spare parity behind a policer** used the tokens of the next frames, and another stored schedule failed. Such an uplink now gets only the
  parity that it got before.
- **Removing the lead for priority alone** gained nothing. The plan starts each path so that all paths finish together, which
  interleaves the peers anyway.
- **A larger wait at the source** (1.2 periods) made trees deeper: 24 instead of 20 ms on seed 502.
- **Draining a backlog in 0.7 instead of 2 s, with 4% of margin afterwards,** took `ensemble_day` from 36 to 31 drops, within the noise,
  and cost `studio_day_scalable` 0.9 points. Wider margins in the send order gained nothing.
- **Routing `dancer_day`'s layers** gave 28 and 106 ms, or 23 and 135 with latency costs in the planner. It weighs latency by a copy's
  value, but an instant waits for its lowest rank too.
- **`studio_day`** spends 60 ms in queues and 20 in detours, on uplinks that are full. Three times the planner's latency cost, and the
  same cost for queueing, took its median from 85 to 71 ms for one point of quality. That was not kept.

## On real processes, with new seeds

The tuning runs ended after at most 21 s, before `dancer_day`'s crash. These are whole runs of seeds 701, 702 and 703, one each, alternating
with 632cf11a. **No quiet machine was available:** the emulator's lateness exceeded 2 ms at the 99th percentile in all of them. No run had a violation.

| 8 cores of a loaded machine | before | after |
| --- | --- | --- |
| `dancer_day`, added latency p50 | 42, 34, 29 | 39, 28, 23 |
| its p99 | 140, 149, 128 | 158, 160, 147 |
| its layer drops | 32, 30, 24 | 47, 35, 27 |
| `ensemble_day`, quality | 0.63, 0.92, 0.98 | 0.73, 0.97, 0.80 |
| its layer drops | 1,450, 722, 298 | 1,219, 425, 984 |
| `studio_day_scalable`, 25 s, layer drops | 203, 332, 281 | 385, 247, 217 |

The median of `dancer_day` improved, but its tail and its drops were worse in all three pairs. On seed 703, four fifths of the drops came in the two
seconds after the crash. Probably a source that sends more copies directly has more to catch up after a takeover or a stall; that is not traced.

A second machine took 90 to 210 CPU-seconds from five of six runs, which ruled out a comparison. The undisturbed run had the changes, on seed 703:

| | quality | layer drops | added latency p50, p99 |
| --- | --- | --- | --- |
| `dancer_day` | 0.998 | 11 | 17, 113 |
| `ensemble_day` | 0.994 | 125 | 60, 108 |
| `studio_day_scalable` | 0.894 | 87 | 100, 211 |

## Against the release

a8ae903b and d332f69b ran alternately on the testbed, on generator seeds 811 to 813, with the three scenarios side by side on 8, 10 and
14 of 32 cores. They used 13 to 15 cores together, and d332f69b 9% more CPU time. No run had a violation. The machine's host withheld
14 to 23 CPU-seconds from both runs of seed 812 and from the release's run of seed 813.

| Seeds 811, 812, 813 | a8ae903b | d332f69b |
| --- | --- | --- |
| `dancer_day`, added latency p50 | 34, 37, 40 | 27, 45, 40 |
| its p99 | 131, 166, 163 | 131, 181, 173 |
| its layer drops | 33, 53, 52 | 29, 119, 65 |
| `ensemble_day`, quality | 0.995, 0.972, 0.964 | 0.994, 0.872, 0.969 |
| its layer drops | 111, 212, 229 | 89, 524, 184 |
| `gateway_crash`, longest blank | 684, 709, 604 | 472, 788, 407 |
| its switch p99 | 783, 628, 535 | 528, 770, 578 |

**This establishes no gain.** Only seed 811 was undisturbed, and it is slightly better. With late wakeups the new code is worse than the
release, which may be the price of the shorter turns or of the parity.

## Each change on real processes

`dancer_day` ran alone on 32 idle cores, for 18 s and so without its crash, once for each cell. Each row turns one change off. Seed 902 has
ample capacity, and seed 904 has three full uplinks. A third seed is left out, because the host withheld 523 CPU-seconds from its runs.

| Seeds 902 and 904 | p50 | p99 | layer drops | cores of all gateways |
| --- | --- | --- | --- | --- |
| All changes | 15.5, 34.2 | 45, 124 | 0.6, 74 | 3.3, 3.6 |
| No speed cost | 21.2, 34.7 | 89, 140 | 1.4, 46 | 3.2, 3.5 |
| No parity on an idle uplink | 15.6, 31.5 | 56, 124 | 20, 63 | 3.3, 3.4 |
| No order for a short backlog | 17.8, 33.6 | 48, 132 | 2.5, 68 | 3.4, 3.6 |
| No wait for overtaken layers | 15.6, 33.6 | 55, 124 | 2.1, 71 | 3.2, 3.7 |
| Turns of 2 ms | 18.3, 35.4 | 48, 124 | 2.0, 61 | 2.4, 3.0 |
| None of the five | 24.7, 38.7 | 90, 139 | 20, 58 | 2.2, 2.8 |

With ample capacity, the speed cost gains 6 ms and half of the tail, the parity nearly all drops, the order 2 ms and the short turns 3 ms.
The turns account for most of the CPU time. The wait's gain is within the noise here, but a longer wait saves drops in the simulator. All five stay.
On full uplinks, the speed cost added drops.

## Moves for speed overloaded their parents

A trace of seed 904 showed a source's queued rate swinging from 117 to 214 Mbps within 0.4 s, on an uplink of 200 Mbps. Its children left when
its quote said full, and returned together when it said idle. View changes halve the count of a node's changes, so that count never damped them.

A request now says that it is a move for speed, and the parent, which knows its present load, grants it only up to 75% of its capacity. Such moves
are also drawn less often, and start one frame earlier, since the old parent cancels the frame that it has queued. Playout waits a period longer for
an overtaken layer.

Each by itself, simulated on seeds 901, 903 and 904 with their events compressed into 12 s. Differences of 5 drops are noise.

| | p99 | layer drops |
| --- | --- | --- |
| Before | 148, 157, 138 | 34, 34, 84 |
| The limit of 75% | 148, 157, 145 | 24, 30, 70 |
| Moves at 0.4 times the probability | 148, 156, 141 | 25, 34, 66 |
| One frame earlier, then for every move | 141, 157, 141 | 23, 31, 85 |
| The longer wait | 148, 157, 148 | 31, 24, 73 |
| **All four** | 139, 168, 125 | 18, 25, 57 |

Together on real processes, alone on 32 idle cores, on the new seeds 911, 912 and 913:

| | before | after |
| --- | --- | --- |
| `dancer_day`, p50 | 24.7, 16.1, 18.9 | 23.4, 15.9, 19.6 |
| its p99 | 122, 87, 102 | 120, 86, 113 |
| its layer drops | 23, 9.2, 15 | 11, 7.0, 10 |
| `ensemble_day`, 20 s, layer drops | 77, 121, 68 | 67, 100, 56 |

The host disturbed the first run before the change: the emulator's lateness was 1.9 ms instead of 0.5. The latency did not change. Simulated
`studio_day_scalable` lost 0.4 points on each of three seeds, so only a move for speed now starts earlier, which removed that loss.

## The backlog after a takeover

A successor repeated its cameras' frames from two periods before the crash, in case they had been in the predecessor's queue. On an uplink that is
70% full, each repeated frame delays the next three. Intra-coded upper layers are now repeated from one period before it. If the uplink was full, one frame
may then lack its upper layers. By itself, on real processes and seeds 921, 922 and 923, that took the p99 from 101, 141 and 117 ms to 101, 128 and 110.
The drops stayed: 8.5, 12.8 and 8.9 before, and 8.7, 9.9 and 9.8 after.

We had taken the crash for the cause of most of the tail. It causes [under half](where-the-time-goes-studios.md) of it.

With both changes, whole runs of `ensemble_day` on those seeds had a quality of 0.997, 0.994 and 0.996, and 61, 85 and 65 drops. Without the 2 s after each of its two
crashes, the drops were 41, 63 and 47. Simulated on seeds 901 to 903, `studio_day` changed by +0.5, -1.2 and -0.5 points, and 16 s of `studio_day_scalable` had 111, 68 and 105 drops,
against 113, 76 and 84.

`gateway_crash`, on 8 otherwise idle cores and seeds 921 to 923, had a longest blank of 537, 486 and 513 ms, and a switch p99 of 566, 485 and 588 ms. These runs
were not traced; [standby-copies.md](standby-copies.md#what-remains) lists the known causes.

## What else failed

On the compressed seeds 901 and 903, which had a p99 of 148 and 157 ms, and 34 drops each:

| | p99 | layer drops |
| --- | --- | --- |
| Admission reacts to a backlog within 50 ms, and drains it in 200 ms | 148, 157 | 25, 31 |
| A copy's bid includes the latency of its other parents | 148, 157 | 28, 35 |
| More moves for speed before the count of changes ends them | unchanged | unchanged |
| A backlog counts as short up to 150 ms, and then defers no frame | 139, 157 | 27, 30 |

On real processes the last row took `dancer_day`'s p99 from 120, 86 and 113 ms to 119, 86 and 97, without a consistent change in drops. It would also end the
lead of high priorities on every full uplink at 15 fps, and was not kept. A limit for moves that rose from 65% to 92% with their gain did no better than 75%.
