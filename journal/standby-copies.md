# A crash during a long join

## The problem

In `gateway_crash`, the longest blank was 0.55 to 0.63 s. We traced the five gaps above 500 ms in six generator seeds. In each,
the viewer's own gateway crashed while a join with a round trip of 250 to 360 ms was under way. The first frames went to the dead
gateway, and its successor waited for a second round trip.

## The roofline

A join takes a round trip, and up to a period for the last frame of the previous view. A crash costs 50 ms and a round trip. With
the scenario's longest link of 180 ms, these are 427 and 410 ms, and 837 ms one after the other. The targets of 350 ms for the
blank and 400 ms for the switch are therefore out of reach for such a view, with or without a crash, unless it is prefetched.

## The choice

The parent also sends the two frames around the start of a join to the child's standby. The successor shows one of them, which
splits the gap in two, and answers the view within 500 ms. Only top ranks with a round trip of 150 ms or more are copied, with at
most 2% of the uplink. Simulator, rate scale 0.1, generator seeds 21, 22, 23 and 26, which we also used for the design:

| | longest blank by seed, ms | switch p99 of 351, ms | `view_quality` |
| --- | --- | --- | --- |
| No copies | 481, 633, 532, 554 | 555 | 0.8817 |
| Copies with spare capacity only | 484, 620, 649, 561 | 545 | 0.8818 |
| **Copies at the priority of their edge** | 497, 546, 451, 456 | 527 | 0.8803 |

A storm of view changes leaves no spare capacity. Sending the standby every stream would remove the second round trip too, at
twice the traffic, and was not built.

## On real processes

Testbed, 8 cores, full rate, generator seeds 31, 32 and 33, one run each. The first two rows alternated. No run broke a promise.

| | longest blank, ms | switch p99 of each run, ms | `view_quality` |
| --- | --- | --- | --- |
| 0.4.0 | 521, 421, 440 | 523, 534, 428 | 0.890, 0.893, 0.890 |
| With the copies, before the changes of routing and of the auction | 472, 401, 438 | 460, 496, 555 | 0.894, 0.890, 0.898 |
| 4de2d4b7, with those changes | 635, 516, 713 | 578, 570, 599 | 0.891, 0.887, 0.893 |

A run has under 90 switches, so its p99 is its maximum. The emulator fell behind in the last row's first run, and that row's
gateways took 2.1 cores instead of 1.6. The simulator shows no difference between the last two rows: on five seeds, the mean of the
longest blank is 493 and 465 ms, and the pooled switch p99 544 and 547 ms. Two earlier real runs with the copies had blanks of
485 ms (seed 31) and 550 ms (seed 22, a join without a crash). The limits of 500 ms are therefore missed in some runs.

## The other failover targets

- **Graceful stops.** `count_stop_losses.py --stream-kinds layered --layer-count 1` lost no frame of layer 0 in 48 simulated stops on
  full uplinks, on b156a9dd. Streams without layers and without slack still lose some: 10 frames in 12 real stops, against 2 between them.
- **Large key frames.** Eight real crashes had gaps of 0.71 to 1.88 s. Nothing was changed, since the
  [roofline](bugs/bug-slow-recovery-with-large-keyframes.md) of that case is 1.03 s.
- **A standby that forwards for its sibling** was not built. We estimate that tunnelling the sessions of sites and clients in both
  directions needs about as much code as the 600 lines of the two monitors that it would replace.

## What remains

- A relay that has just taken over grants a track whose frames it will not have for a round trip (546 ms).
- The slowest switches are those to a hot source, whose auction first refuses the top rank, with or without a crash.
- A site that took over 0.1 to 0.4 s before a view change often joins a hot source slowly (0.5 to 0.7 s). We did not trace that.
- An inter-coded layer 0 gets no copies, since the standby would need a key frame.
