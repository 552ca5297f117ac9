# The order in which frames leave

**Problem.** Admission fills an uplink to about 98%, and all cameras fire at once, so the last frame of a period waits
most of a period on every hop. The starting design was strict priority. It makes a low priority on a long link late even
when the uplink could carry every frame in time: with five near streams of high priority and one far stream on a full
uplink, more than half of the far frames are dropped (`TargetsDeliverWhatStrictPriorityMakesLate`).

All figures are simulated, as means over generator seeds. Any change sends the forest down a different path, so
`view_quality` differences under 0.5 points are noise. "Lost" is the points that the loss breakdown books as lost or late
frames, and is much steadier. The forest changed between tables; rows compare only within a table.

## Strict priority, earliest target, and priority within targets

22 s, four seeds. Each cell: `view_quality` / lost / median `excess_latency_ms`.

| order | `spin_storm` | `rehearsal` | `interframe` | `bad_links` |
| --- | --- | --- | --- | --- |
| strict priority | 86.9 / 0.37 / 130 | 86.1 / 0.78 / 155 | 76.8 / 1.24 / 137 | 82.5 / 1.04 / 118 |
| earliest target | 87.7 / 0.09 / 127 | 87.4 / 0.27 / 153 | 77.8 / 0.94 / 137 | 82.5 / 0.60 / 115 |
| priority, unless a target binds | 87.3 / 0.06 / 138 | 87.2 / 0.16 / 160 | 77.3 / 0.97 / 147 | 83.0 / 0.50 / 119 |

Targets gain up to a point over strict priority at 8 sites. Unbounded priority adds about 10 ms, because the lowest
ranks wait until they are nearly late and an instant waits for its last frame.

**The surprise.** On the first 24 sites of `festival` (14 s, three seeds), earliest target was the worst order:

| order | `view_quality` | lost | flips per viewer-minute |
| --- | --- | --- | --- |
| earliest target | 69.1 | 2.51 | 124 |
| strict priority | 72.2 | 0.61 | 49 |
| a lead of 15 ms per doubling of priority, unchecked | 71.8 | 0.91 | 62 |
| priority, unless a target binds | 72.0 | 0.72 | 58 |

Earliest target hands out all slack. A frame for a large subtree arrives just at its target, so when the subtree gains a
member the frames already queued are late for it. In the full `festival` 29% of transfers to relays missed their target,
nine in ten because the frame had reached the sender too late. A calmer forest later closed this gap (12 s, three seeds):

| order | `festival`, 24 sites | `spin_storm` | `rehearsal` |
| --- | --- | --- | --- |
| earliest target | 75.2 / 0.42 / 122 | 87.3 / 0.09 / 126 | 87.8 / 0.17 / 159 |
| lead of 12 ms per doubling, within targets | 74.6 / 0.46 / 120 | 87.5 / 0.06 / 131 | 87.3 / 0.25 / 155 |
| lead of 30 ms per doubling, within targets | 74.1 / 0.43 / 117 | 87.8 / 0.05 / 130 | 87.5 / 0.20 / 161 |
| priority, unless a target binds | 73.7 / 0.36 / 124 | 87.5 / 0.04 / 135 | 87.4 / 0.22 / 163 |

**Chosen:** a lead of 20 ms per doubling, within targets. It is about level with earliest target while trees are calm,
and a lead of this size recovered most of the loss when they were not. Lawler's rule applies the lead, so it never
breaks an order that was feasible.

## Smaller changes, each by itself

| change | result | kept |
| --- | --- | --- |
| Drop a frame only if it would be late without any network queue. Before, the predicted queue dropped frames with 2% left to send. | `interframe`: lost 1.23 to 1.02, quality 75.7 to 77.4 | yes |
| Start a path's frames early enough for its own rate. An 80 Mbps link with 5 streams kept a backlog of 50 to 70 ms for seconds. | latency 4 ms lower on `spin_storm` and `rehearsal`; `interframe` lost 0.90 to 0.69; `rehearsal` lost 0.37 to 0.49 | yes |
| A lead equal to the path's whole backlog instead | the same within noise, and no latency gain on `rehearsal` | no |
| Scale the slack by 0.4, toward first in, first out | latency 7 ms lower, but `spin_storm` lost 0.15 to 0.40 | no |
| Yield until 10 ms before the last start, not 30 | latency up to 9 ms higher, no gain | no |

**Wrong guess.** A standing backlog seemed to explain the median excess latency of 140 ms. In `hot_studio` every queue
empties in every period and the figure is the same, so it comes from the depth of the trees and from one period's burst
per hop. No send order moved it by more than 11 ms.

## Feeding a standing backlog back to admission

Two real-process runs of `bad_links` scored 0.77 against 0.81 in the simulator. The drop log of one showed a gateway with
40 frames queued for seconds, dropping frames of many streams in turn: more was admitted than left, and nothing told
admission. The cause was not found, and five later runs did not repeat it. To reproduce the condition, the reported wire
overhead was lowered by 3% in the simulator. 18 s; each cell is `view_quality` / lost / median excess latency:

| time to drain the backlog | `spin_storm`, 3% error | `bad_links`, 3% error | `spin_storm` | `rehearsal` | `bad_links` |
| --- | --- | --- | --- | --- | --- |
| no feedback | 87.3 / 0.55 / 174 | 83.0 / 1.44 / 185 | 88.3 / 0.06 / 120 | 87.1 / 0.24 / 154 | 84.1 / 0.40 / 127 |
| 3 s | 88.4 / 0.17 / 155 | 84.1 / 0.71 / 155 | 88.2 / 0.06 / 123 | 87.1 / 0.26 / 153 | 84.1 / 0.38 / 127 |
| 1.2 s | 88.4 / 0.21 / 144 | 83.9 / 0.59 / 151 | 88.2 / 0.08 / 124 | 87.0 / 0.24 / 154 | 84.1 / 0.38 / 126 |

It gains a point and 20 to 30 ms when an estimate is wrong, and is within noise when it is right. The default is 2 s. These runs
reduced the uplink only when no single link explained its backlog. A test then showed that a backlog gathered on one
fast link hid a full uplink, so now both are reduced. Against no feedback that version is 0.0 to 0.2 points higher on
`spin_storm`, `rehearsal`, `interframe` and 24 sites of `festival`.

## CPU

In the relay benchmark the code of `src/link` is under 10% of the relay's time, and the copy into the frame buffer
another 7%: pooled buffers have left the CPU's cache. Prefetching the next symbol's bytes raised fan-out 1 from 6.6, 7.9,
7.3 and 7.5 to 7.2, 7.8, 9.5 and 8.1 Gbit per CPU-second, in alternating runs on a busy machine.
A later build lost the prefetch instruction: GCC 12 deleted the call as having no effect. The function is now always inlined.

## Chains

The victim of a conflict was the frame with the least priority per byte, which is nearly always a key frame, even that
of a top rank when 5 ms were missing. Now it is the one that loses the least value per millisecond of the missing time,
an inter-coded frame counts as 8, and chains are planned anew every 4 ms. At 0.4 of the rate, 8 seeds; each cell is
`view_quality` / points lost to lost frames and their chains:

| | `studio_day` | `hot_studio_day` | `preview_storm` |
| --- | --- | --- | --- |
| before | 62.7 / 5.8 | 67.6 / 7.9 | 75.2 / 2.5 |
| layer 0 strictly first | 61.8 / 6.3 | 67.2 / 7.7 | 74.2 / 3.1 |
| layer 0 by its target alone | 62.9 / 5.3 | 69.4 / 6.6 | 75.9 / 2.0 |
| least laxity first | 62.8 / 5.6 | 65.9 / 8.6 | 75.0 / 2.5 |
| the new victim; layer 0 yields until 30 ms before its target | 62.2 / 5.4 | 68.5 / 6.2 | 74.2 / 2.7 |
| **the same, planning to arrive 8 ms early** | 62.7 / 5.0 | 69.5 / 5.8 | 75.5 / 2.1 |

So the choice of the victim gains nothing measurable by itself, against my expectation. The trace shows why: most chains
broke on paths that could never carry a key frame, because admission left out the 5 to 8 ms that pacing queues at each
hop. No order repairs that. The rule stays because it keeps rank order in a conflict.

Layer 0 yields only to chains, and to frames that had less slack from the start. It no longer waits behind a mere backlog.

On the source's own trees, two more changes gained nothing at the full rate (`studio_day`, `_low_delay`, `hot_studio_day`:
66.1, 75.6, 71.3). The true value behind a relay's target, instead of a fixed share, gave 66.0, 75.6 and 71.2. Raising a track's
rate at its first large frame, instead of its second, gave 66.2, 75.5 and 70.8: it saved 0.1 points of chains, and refused as much more.
