# Refusals carry their evidence

## The problem

`path_lossy` was the fallback in five places and had no loss figure. It was half of `studio_day`'s refusals on links that lose
0.02%, and a stalled camera on loopback was "the path from a to a". A key frame that a thin uplink could not send in time was
`path_too_long`. The checker accepted every `unreachable`.

## The design

`RefusalDetail` has one factory for each cause, whose parameters are the evidence. The auction builds the refusal of a full uplink
or link. A child that does not bid builds it from the parent's quote, which now states both capacities and the link's loss. A backoff
keeps the refusal that caused it. Without evidence the cause is `no_frames`.

| question | choice | rejected |
| --- | --- | --- |
| A key frame cannot cross in time | `bandwidth`, with the bottleneck, the completion time and the limit | Blaming the bottleneck for any transfer time: a 285 ms path with 3 ms of transfer was "link full". Below a quarter of a period the path is blamed |
| Frames of a granted track are late | The gateway attaches a full parent's quote or its measured loss | Attaching it to silence too: a stalled camera behind a full uplink would be "uplink full" |
| A camera's pipeline grows to 2.5 s | A camera that still takes ticks is not offline for 10 s | Treating every connected camera so: a stopped application would be offline 9 s later. A rig learns nothing while its pipeline fills, so it is offline until its first late frame |
| Several reasons are true at once | A marginal reason replaces another at most every 5 s; outages replace at once | The earlier hold of 1 s: 24 of 32 schedules on `studio_day_ntp` had alternating reasons |

The first commit changed quality against 0.2.0, together with a change of parity that was not isolated from it (simulator, seeds 1, 11,
12, 13, in points): `studio_day` -1.0, -0.2, -0.8, -0.7; `studio_day_low_delay` +0.2, -1.0, +0.3, -0.3.

## What the cause oracle found

It refutes each cause from the scenario, and failed about 3% of the first 2,000 schedules together with the other restored checks.

- `slow_camera` with 130 to 220 ms for cameras without delay: the cached frames that a camera sends after a restart, pause or cut
  were measured as its publish delay.
- `path_too_long` with 282 ms on a 12 ms path: routes count to infinity after their source dies. An unsettled route is no evidence.
- `phase_gap` of whole periods between cameras of one rig, which were missed frames.

Three of its first rules were wrong. A capacity estimate may blame the wrong queue for 5 s after a change. A standing TCP queue really
is path delay. `late_frames` on a slow detour is true although a faster path exists.

## Restored checks

| check | now |
| --- | --- |
| Recovery during loss, MTU, delay, last-hop, NAT and TCP events, a slower camera, or near the deadline | Required. The search reruns a schedule without its gateway faults to find those in which no system could deliver |
| The "unverified" flag | Replaced by a tolerance from the scenario: half the asymmetry, only for sites without a reference |
| Quality with `unsynchronized` rigs | Compared again |
| A slow camera | Absent only until its next frame is due; starved after the larger of 1 s and its period plus the deadline |
| The cache limit | Each camera's own largest rate factor |
| Gateway faults under hard clock conditions | Drawn. With all gateways of a site restarted, about 1% of all schedules broke promises 1 or 4, since no packet reveals a standing asymmetry; one gateway is now spared |

One kind of schedule is no longer drawn: a duplicate camera that starts while its camera is killed, after which the simulator ends the
wrong process.

## Results

On commit 60541a3, 35 of 10,000 schedules from seed 50000000 fail; the target is none.

| failures | kind | example seeds |
| --- | --- | --- |
| 17 | Quality is below 90% of the fault-free run after 5 s | 50009567, 50002833 |
| 12 | A false reason or cause | 50000434 (`no_frames` for a window miss under coarse references), 50007869 |
| 3 | Alternating reasons | 50005214 |
| 2 | Recovery takes over 1 s | 50005367 (the successor pauses 6 ms after its sibling resumes), 50004158 (a stop 14 ms after a delay step of 190 ms) |
| 1 | An instant of 60 ms at 0.2 s, on an asymmetric link without references | 50007227 |

With `studio_day_ntp` as the base, 5 of the 100 schedules from seed 2001 fail: four for one stream whose reason alternates, and one for
a path delay that is stated 30 ms too high. With `studio_day`, some commits earlier, 1 of 200 failed, for an upper layer without its
layer 0. In runs of `hub`, this checker reports missed recoveries wherever the reference checker does: 17 against 16 in five runs.
