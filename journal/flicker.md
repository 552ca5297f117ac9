# Layer drops on full uplinks

## Problem

`studio_day_scalable` had about 130 layer drops per viewer and minute. A trace of each frame attributed 40% to copies that the auction
displaced, 45% to single frames that never arrived, and the rest to frames that missed their instant. The single frames were lost
when a displaced copy rejoined elsewhere, or in standing backlogs of 50 to 150 ms. [added-latency.md](added-latency.md) covers ample
capacity.

## In the auction

Simulated, 18 s of generator seed 501. A difference of under 0.5 points is noise.

| | quality | layer drops |
| --- | --- | --- |
| Before | 89.6 | 123 |
| With the changes of added-latency.md | 89.2 | 111 |
| A copy with another possible parent bids its whole value, and 3% of each capacity stays free | 89.0 | 82 |
| It bids its whole value, and a granted copy counts 50% more | 89.1 | 77 |
| Both, and 150% more | 87.8 | 61 |
| **One flicker cost of half the value, for a rejoin and for a granted copy** | 88.6 | 83 |

No setting came near 45 within one point. The last row was kept.

**Holding a dropped layer back in the viewer** fails. Replayed on the histories of the fourth row, a hold of 2, 5 and 8 frames left 68, 62 and 60 of
77 drops, and cost 0.8, 2.1 and 3.3 points. Most drops are isolated.

## Routing intra-coded layers

Routed layers flicker less, but with ample capacity they are slower than the auction's, so neither mechanism could be deleted. I built
a detector that switched a space to routing after most uplinks had been full for 1 s. Means of seeds 501 to 504, 25 s each, and
14 s of `layered_thin`:

| quality; layer drops | `studio_day_scalable` | `layered_thin` |
| --- | --- | --- |
| Before | 86.0; 135 | 54.7; 47 |
| **The auction with the flicker cost** | 86.0; 88 | 54.7; 24 |
| Routed, with 4 ms for each hop, on two commits | 85.1; 58 and 84.3; 54 | 50.4; 34 |
| and a shown layer counts 120% instead of 50% more | 84.3; 62 | |
| and a join costs 50% instead of 35% of its value | 84.0; 49 | |

The planner's 9 ms for each hop protect chains. Without chains they only rule out the far relays: on 14 s of seed 502, 4 ms gave 2.5 points
for no further drop. Each of these gave 0.3 to 2.3 points on that seed, for up to 33 more drops: a smaller error of rates, a cheaper
join, lower bids, a milder model of lateness, and four times the search.

**The auction stays the default.** Routing missed the goal of 45 drops for one point too, lost four points on thin uplinks, and each switch cost
about 10 points for a second or two. The detector was deleted.

## Overtaken frames

A move to a faster path lets frames overtake those on the old one. Playout took an overtaken layer for dropped, and now waits for
it as long as the track's smoothed latency suggests.
