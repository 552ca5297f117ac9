# The tail of the added latency, late wakeups and the longest blank

Three targets were open: an added latency p99 of 65 ms in `dancer_day`, a quality of 0.98 with 100 layer drops a minute in `ensemble_day`
with `--wakeup-delay-ms 1`, and no blank over 500 ms in `gateway_crash`. Only that quality is met in every run.

All figures are simulated, one run each, and no run broke a promise. "Before" is a2331990. Generator seeds 1101 and 1103 were used for
tuning. A temporary trace logged each frame's queueing, departure and arrival at each gateway, and each move to another parent.

## `dancer_day`

| Whole runs, seeds 1104 to 1107 | before | after |
| --- | --- | --- |
| Added latency p99, ms | 140, 132, 91, 75 | 119, 109, 84, 69 |
| Its p95 | 97, 73, 53, 46 | 73, 65, 48, 46 |
| Its p50 | 20.9, 15.0, 19.9, 17.8 | 20.0, 14.8, 19.7, 18.4 |
| Layer drops a minute | 13, 11, 6, 7 | 12, 9, 4, 7 |
| `view_quality` | 0.9982, 0.9978, 0.9983, 0.9970 | 0.9980, 0.9975, 0.9981, 0.9966 |

We had suspected the backlog after the takeover. Before the changes, the 2 s after the crash held 44% of the instants over 65 ms on seed 1101,
where two other uplinks were overloaded at the same time, and 3% on seed 1103. A detour was the largest phase of 46% and 65% of them.

### Causes

**Children moved in herds.** Three uplinks of seed 1101 swung between 55% and 100% every 0.8 s, at constant rates. A move counted as one for
speed only if it had no other gain. But a nearly full parent's scarcity cost, 0.041 for the top layer, exceeds that layer's move cost of 0.027.
So exactly when a parent was full, its children's moves skipped both the random wait and the new parent's limit. Now the scarcity cost exempts
a move from neither. In `SpeedMoveTest`, the old rule changed 860 to 1,230 edges in 5 s.

**The limit hid the price.** A parent granted moves for speed up to 75%, where its congestion delay was 2 ms. So no copy had a reason to leave,
and a move that would save 80 ms was refused in favour of earlier ones that had saved 10. The delay now starts at 60%, and is 29 ms at the new limit of 88%.
A refused move counts as a change of parent, so one more change is allowed.

**Playout waited for layers that were still joining.** After a view change, each tick waited until its deadline for an upper layer whose
first frame was a later one. In an intra-coded stream, a layer that the last frame lacked is now awaited until it is half a period overdue.

Each row adds to the one above. These are the first 15 s of seeds 1101 and 1103, where 10 ms of the p99 are noise.

| | p99, ms | instants over 65 ms | layer drops |
| --- | --- | --- | --- |
| Before | 125, 101 | 6.3%, 5.0% | 14, 14 |
| A move is for speed if half of its gain is | 108, 93 | 5.2%, 3.9% | 9, 7 |
| The limit of 88%, the earlier delay, one more change, and a longer random wait | 98, 100 | 2.7%, 3.6% | 8, 8 |
| The shorter wait for a joining layer | 78, 90 | 2.3%, 3.1% | 8, 5 |

The final rule differs from these rows in two ways, each after a stored fault schedule had failed. A move that a price or lost frames justify is
exempt from the limit, because an uplink of three copies otherwise keeps a bad tree. And the random wait is as before: whole runs with the longer one had
a p99 of 124, 111, 84 and 73 ms, which is no better. An earlier form of the playout rule also acted on inter-coded streams, and led
`thin_relay_delays_its_heartbeats` to a false cause `no_frames`. We did not trace that failure.

### Costs

20 s of seeds 1104 to 1106, at rate scales of 0.4 and 0.2:

| | before | after |
| --- | --- | --- |
| `studio_day`, quality | 0.669, 0.643, 0.605 | 0.670, 0.633, 0.606 |
| its layer drops | 24, 22, 17 | 25, 25, 16 |
| `layered_storm`, quality | 0.866, 0.876, 0.867 | 0.863, 0.869, 0.868 |
| its layer drops | 30, 28, 39 | 34, 25, 30 |

### What failed

| On top of the second or the last row above | p99, ms |
| --- | --- |
| A limit of 85% or 90%, with a smaller congestion delay from 80% | 109, 90 and 111, 104 |
| A limit of 92% with the old congestion delay | 111, 101 |
| No wait for a joining stream below the top rank (last row) | 93, 84 |
| Also, a prefetch's queued frames become ordinary ones when a viewer ranks it (last row) | 77, 98 |

### What stands in the way

With the variant of the second table, but the old random wait, 7.6% of the instants of seed 1104 exceed 65 ms. The largest phase is a detour in 69% of them, an uplink queue
in 19% and playout's wait in 9%. The 2 s after the crash hold 5%. So a takeover without any backlog would not reach the target.

A popular studio's direct copies can need more than its uplink, and a relay's path is often 50 to 100 ms longer. Which copies take the detour is decided
one track at a time, although an instant waits for its slowest track. A plan that keeps whole views on short paths is not built, and we have not computed what it could reach.

## `ensemble_day` with late wakeups

| Whole runs, seeds 1101, 1103, 1104, 1105 | before | after |
| --- | --- | --- |
| `view_quality` | 0.992, 0.990, 0.992, 0.983 | 0.992, 0.990, 0.994, 0.987 |
| Layer drops a minute | 90, 104, 71, 102 | 73, 112, 69, 114 |

The changes above do not help here, and may cost 10 drops a minute where all uplinks are full. We had suspected standing queues. The trace of
1,191 drops in 20 s of seed 1103 shows two other causes:

- **27% are frames that were sent and never completed**, and a further 27% were dropped or cancelled by a sender, some of them after such a loss upstream. The uplinks are 95 to 98% used, so the
  spare parity that was planned almost never leaves, and no retransmission fits the deadline. One parity packet for each layer would add about 20% to the traffic.
- **33% reached the viewer's gateway around the instant's deadline.** That deadline counts from the earliest of seven rigs, up to 28 ms before the frame's own capture. The
  auction plans with the frame's own deadline, and low ranks take paths of three or four hops that use it up.

| Attempt | layer drops without | with |
| --- | --- | --- |
| Spare parity leaves in the order of the loss that it prevents (20 s, seeds 1101 and 1103) | 37, 117 | 39, 124 |
| Half of each layer's value gets the instant's deadline (18 s, seeds 1101 and 1102) | 41, 34 | 40, 39 |
| That, and a cost for the flicker of a late layer (20 s, seeds 1101 and 1103) | 37, 117 | 33, 126 |
| All three (whole runs, seeds 1103 and 1105) | 112, 114 | 97, 155 |

None was kept. On full uplinks, an earlier arrival or a parity packet for one copy takes the capacity of another. One parity packet across several frames of a path would cost a
fraction of those 20%; it needs a new packet format, and was not tried.

## `gateway_crash`

The longest blank of seeds 1101 to 1112, in ms. The first two ran at the full rate, and the others at a rate scale of 0.1.

| | by seed | mean | over 500 ms |
| --- | --- | --- | --- |
| Before | 544, 400, 461, 440, 432, 480, 447, 404, 492, 584, 458, 483 | 469 | 2 |
| After | 496, 487, 572, 386, 556, 472, 481, 431, 462, 494, 488, 447 | 481 | 2 |

Nothing was changed for this target. The five gaps over 500 ms have two causes:

- **Three began 150 to 177 ms before the view change.** The previous view was waiting for a stream that then stood refused, and an ordinary join of about 395 ms
  followed. The roofline of 427 ms leaves out that wait, which may last a period and 170 ms. A limit of 500 ms would leave it 6 ms beyond the period, and a stream that starts to
  trail by 150 ms would lose its frames.
- **Two were joins to a source whose uplink was full, with a crash during the join.** In the one that we traced, the parent was two relays from the source and granted the stream
  after 190 ms. The viewer's own gateway crashed 110 ms later, before the first frame.
