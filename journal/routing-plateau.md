# What keeps source routing below 0.80 of the bound

## Problem

With [source routing](source-routing.md), `studio_day` reached 0.75 of its bound, and 4.7 more points were needed. That entry
guessed at three causes without separating them. This one separates them, and records what was tried against each.

All figures are simulated, on generator seeds 1 and 11 to 21, at 0.4 or 0.5 of the rate unless stated.

## Where the points are

A trace of every plan and of every routed frame gave these shares on seeds 1, 11, 12 and 13:

- One studio is a third of all demand, and loses 12 to 26 of its 30 points of weight. On three of the four seeds its routes are
  also the ones that are 80 ms longer. Its key frame takes 37 to 60 ms of its uplink, and a receiver behind one relay has 60 to 70 ms of slack.
- Layer 0 is 21 to 24% of the payload, of which viewers show 14 to 18 points. At that studio it takes 25 to 55% of the uplink,
  because the far sites have no time for a relay.
- Key frames are 35% of the upper layer's bytes. The periodic ones alone would be 22%. A quarter to a third of the requested
  key frames' bytes started no viewer's chain.
- Of the routed bytes, 81 to 84% were shown, 5 to 7% were relayed, and 4 to 8% belonged to a broken chain.
- A quarter of all grants were evicted again before their key frame.

Simulated annealing then searched the planner's own objective on snapshots of those runs, with one central planner, no
hysteresis and 1.5 million steps. The unit is about one point:

| plan | value less expected loss | against the annealed plan |
| --- | --- | --- |
| The sources' plans | 44.3 | -2.7 |
| Annealed | 47.0 | |
| with 10% more uplink | 49.1 | +2.1 |
| with five times the links | 49.0 | +2.0 |
| with 30% less layer 0 | 48.3 | +1.3 |
| with 4 instead of 9 ms a hop | 48.1 | +1.1 |
| with uplinks that fill to 98%, and a fifth of the rate error | 47.9 | +0.8 |
| with a quarter of the key frames on relays | 47.2 | +0.1 |

**So a perfect search, with no reaction time, gains 2.7 points.** Quotas that let uplinks fill, my earlier proposal, are worth at most
0.8. Separate trees for key frames and for the other frames gained 1.4 in the annealer, on two seeds and without a control for
its longer search. I did not build them: they double the search, and the sources realize only part of an annealed gain.

## Each change by itself

Two-level factorial runs of 24 to 48 simulations each. The standard error of an effect is 0.13 to 0.17 points, so most single rows are not
significant. On seeds 901 to 904, to which nothing was tuned, all changes of that day together gained 1.2 points.

| change | quality | layer drops a minute | kept |
| --- | --- | --- | --- |
| Frames may use 0.45 instead of 0.3 of their slack at the source | +0.3; +0.7 after the others | +1 | yes |
| Refused requests bid 0.45 instead of 0.28 of their value | +0.4 | -2.8 | 0.42 |
| Layer 0 aims at the deadline of its instant's earliest rig | +0.4 | +0.6 | yes |
| A request that crosses its key frame in flight is ignored | +0.3 | -0.3 | yes |
| A site's request counts only once it is admitted | +0.1 | 0 | yes |
| Poses are extrapolated along an arc | +0.1, +0.3, +0.2 | 0 | yes |
| The frames ahead of a key frame have their true size, not the mean | -0.1, +0.2 | +0.8 | yes |
| A key frame with a negative margin still arrives sometimes | +0.1 | 0 | yes |
| Each plan reviews 15% instead of 30% of the held copies | +0.2 | -0.6 | yes |
| A shown chain counts 35% more; 100% instead of 35% | +0.1; -0.4 | -4.8; -2.1 | 50% |
| Relays expect the measured rate of key frames, one a second | +0.2 | -1.8 | yes |
| The overload cost is centred on 102% instead of 96% | +0.3 | 0 | 100% |
| A waiter expects to wait 150 or 1,000 instead of 400 ms more | -0.1; -0.8 | -2.1; +5.5 | 250 ms |
| Evicted copies continue on idle capacity until their next key frame | -0.3, -0.1 | 0 | only after a large frame |
| A join is cheaper just before a key frame | -0.1 | +2.6 | no |
| Layer 0 is three times as sensitive to the routed price | -0.2 | +0.6 | no |
| Reserved rates and capacities are smoothed over half a second | -0.2 | -0.6 | no |
| Bids also weigh poses 450 to 850 ms ahead | -0.3, +0.1, -0.1 | +1 | no |
| 5 instead of 9 ms a hop | -0.2 | +2.6 | no |
| Less parity | +0.3, +0.1 | +1 | no |
| Bids count only on uplinks without idle capacity (four paired runs) | -0.2 | +1 | no |
| Layer 0 yields until 70 instead of 30 ms before its target | -0.8 | +2.9 | no |
| Five times the search | 0.0 | -0.3 | no |

Together the kept changes, and others of the same day, took seeds 1, 11, 12 and 13 from 68.4 to 70.0.

**The wrong guess** was that admission is too careful. Nearly every change that admitted more lost as much again to waits for key
frames and to broken chains. The idle tenth of an uplink is what carries the requested key frames.

## A step in the rates

The descriptor follows a step after two frames, and the plan one tick later. The source now replans at the first large frame, and
expects its other cameras to grow as much. Since one frame may be an accident, the evicted copies continue on idle capacity for that
tick, and return if the next frame is small.

On `studio_day` this gains nothing measurable (0.03), because most chains that a sixfold step breaks do not fit afterwards anyway. In
14 spaces of four sites with constant views and a fourfold step, over the 3 s from the step:

| | quality | layer drops a minute |
| --- | --- | --- |
| Before | 87.8 | 50 |
| A step beside a key frame does not change the measured ratio of key frames | 88.3 | 52 |
| and the least valuable copies are evicted first | 88.8 | 49 |
| and the source replans at the first large frame | 89.3 | 37 |

The second fix was a real defect. In an overloaded queue the removal of any copy is a gain, and the search reviewed the most valuable first.

## Key frames that barely fit

Two sites, four streams, and key frames that take 100 ms of the uplink. A quality of 62.5 means that the remote viewer has only layer 0.

| link | 0.2.0 | routed, before | now |
| --- | --- | --- | --- |
| 150 ms | 94.6, with 17 drops a minute | 79.3, 17 | 89.5, 6 |
| 165 ms | 83.8, 13 | 63.0, 4 | 69.3, 6 |

0.2.0 admits by rate, and shows whichever chains survive. The planner keeps 9 ms a hop and 5% of a key frame in reserve, so it admits
fewer. This case remains worse than 0.2.0 in quality, and better in flicker.

## The planner's CPU time

The simulator charges no CPU time, so it hid that a plan blocked a real gateway for 6 ms on average, and up to 24 ms. The budget counted
evaluations of any size, and an exchange did not check it. A step is now abandoned once its cost exceeds its best possible gain, and
the budget counts visited copies. On a loaded machine a plan takes 1.0 ms on average, and 3.1 ms at the 99th percentile.

## Intra-coded layers

Routing them too, on seeds 11 and 12 at 0.3 of the rate, more than halves the layer drops but still loses where only rates bind. They stay with the auction.

| quality; layer drops a minute | auction | routed |
| --- | --- | --- |
| `studio_day_scalable` | 82.7; 129 | 82.8; 54 |
| `layered_storm` | 87.9; 69 | 87.3; 31 |
| `layered_thin` | 58.0; 44 | 56.1; 20 |

## Whole streams

For `interframe` and `large_keyframes`, a top rank's request can be made to ignore the forecast. That cut the refused views of
`large_keyframes` by 9 in 100, and cost 3.0 points. Weighing a missing stream five times as much cost 1.7 points and left the 99th percentile of
a switch at 2.3 s. Each viewer that turns needs up to six key frames of eight times the size, on uplinks that are already 93% full.
