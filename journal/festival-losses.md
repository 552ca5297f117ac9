# Where festivals lose against their bound

Simulator, points of `view_quality`. The experiments use cuts with one gateway per site and no crash, at a rate scale of 0.1:
9 s of `flash_crowd`, and 8 or 12 s of festivals with 28 sites. A "main effect" comes from a two-level factorial design of 8 to 16 runs.
Its noise is about 0.5 on `flash_crowd` and 0.2 to 0.4 on the others.

## What the loss is

We solved the bound's linear program for single seconds, and compared it with the trees source by source (generator seed 11).

| scenario | where the gap is |
| --- | --- |
| `flash_crowd` | It was largest in the two seconds of the turn. At rest the bound is 83.6, the granted tracks are worth 78, and 74 arrive in time. |
| `layered_festival` | At rest 5.3 points. 2.5 are capacity: copies that a viewer uses fill 88% of what the bound assumes. 2.4 are at the two most watched sources, which send about two copies of each lower layer where the bound needs one. |
| `festival_day` | 12 to 26 points outside storms, and 22 to 34 in them. Joins and broken chains cost 9. Useful copies fill 76 to 81% of the bound's capacity, which costs 5. The most watched source loses 4 to 6: with 73 ms before publication and up to 66 ms on its uplink, its last cameras cannot reach a distant region through relays. |

The bound lets payload fill 95% of an uplink. Granted copies fill 87 to 92% at these rate scales, where control packets alone take 3 to 5%. With 90%,
the bounds of the three scenarios fall from 75.8, 52.3 and 83.2 to 72.8, 50.9 and 81.8. That holds for this transport only. We found no tighter
bound that holds for any design: a source's serialization excludes only paths with less than one period of slack, and few are that long.

## Kept

| change | gain |
| --- | --- |
| [Pooled bids from reports](pooled-bids.md) | `flash_crowd` +2.5 |
| The source plans when the number of requesting sites doubles, before their values have risen | +2.2; from 17 instead of 32 sites, a main effect of +0.7 |
| A source with an audience of its own offers the plan its spare uplink instead of none | main effect +0.9; alone, -0.6 in one run |
| A relay's arrival target leaves time for all its copies | main effect +0.8; with 8 ms more for each hop, -0.9 in one run, and nothing on festivals |
| Reports every 200 instead of 500 ms (250 was chosen, under a plan) | main effect +0.7 |
| The last four together, seeds 11 and 12 | +2.5 and +4.1 |
| Outside a surge, a planned relay bids its descendants' value less the price of their copies | `festival_day` +1.0 and -0.1; `layered_festival` +0.4; `thin_festival` +0.5. In a surge too, `flash_crowd` lost 2 to 6 |
| Outside a surge, layer 0 is not planned | -0.2 to +0.6, mean +0.2 of five |

## Not kept

| change | main effect |
| --- | --- |
| A source gives the first copy to a site at most one period farther than its nearest requester | 0 to -0.6 |
| A full parent names its other children in grants, so that a second copy can move below the first | +0.1 |
| Measured frame loss lowers a granted copy's bid | -0.3 to -1.4: the copy is displaced, and returns with its full bid |
| A granted upper layer waits 2 s longer for its key frame before it leaves its parent | -0.2, -0.8 |
| Inter-coded tracks count 80% instead of 40% of a holder's queueing delay | +0.8, -0.6: fewer broken chains, more refusals |
| Inter-coded tracks are admitted at 106% of their rate | -0.2 |
| A key frame costs a fifth of its price | +1.0, -0.3 |
| Layer 0's extra value at 30% | +0.2 to +0.5, for up to 1.4 points of `view_coverage` |
| Plans with four hops; with 6 or 28 instead of 15 ms for each hop | -0.1; +0.1, -1.3 |

Removing a heuristic, on `festival_day` and `layered_festival`: the latency cost -0.3 and -0.2; the scarcity cost -0.4 and -0.1; the hold
bonus's rise with turnover -0.6 and -0.2; the factor on unknown prices -0.3 and +0.1; the prefetch of layer 0 -0.1 and +0.1, which these scenarios without poses hardly use.
Raising the scarcity cost, that bonus or the share of control traffic 2.5 times gained under 0.2. The constants are at a local optimum.

## The worst viewer

In `flash_crowd`, 12 of the 14 worst viewers of two runs were refused all six streams by their own downlink. A site with 160 Mbps
and 29 viewers receives nine or ten whole streams, and each of the crowd's ten cameras is worth more there than one viewer's blank. No tree helps
such a viewer; only a smaller layer or a different objective does. The worst viewers of `layered_festival` are also limited by downlinks.

## Result

Whole scenarios, one run each, none with a violation. "Before" is b717a41 for seed 11, and [flash-crowd.md](flash-crowd.md) for the others.
"After" is b861205, which includes other changes.

| scenario, seed | of the bound, before | after | target | `switch_ms` p99, before and after | worst viewer |
| --- | --- | --- | --- | --- | --- |
| `flash_crowd`, 11 | 0.80 | 0.83 | 0.85 | 3,282; 1,780 | 0.01 |
| 14 | 0.78 | 0.82 | | 2,956; 2,193 | 0 |
| 15 | 0.82 | 0.84 | | 4,476; 4,518 | 0 |
| 16 | 0.84 | 0.87 | | 1,871; 1,639 | 0 |
| `festival_day`, 11 | 0.76 | 0.76 | 0.85 | 430; 410 | 0.32 |
| `layered_festival`, 11 | 0.87 | 0.87 | 0.92 | 400; 396 | 0.19 |
| `festival`, 11 | 0.94 | 0.94 | 0.96 | 680; 765 | 0.40 |

The small gains of the 28-site cuts did not show at 64 sites. These runs also had a bug that cost up to 5 points in the first seconds, mostly within the warm-up:
a connected camera counted as publishing before its first frame, so the first views were taken for a surge.
With that fixed, `flash_crowd` reached 0.83 and 0.80 of the bound on seeds 11 and 14.
