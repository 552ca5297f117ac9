# The viewers that the sum of ranks neglects

## Problem

In `flash_crowd` the worst viewer got nothing, and the 99th percentile of a switch was 4 s. The targets were 0.15 and 2 s. In small
spaces, a viewer could stay blank although the uplinks had room for one stream of every view. All figures are simulated.

## Roofline

The worst viewers are at sites whose downlink carries 9 streams for 20 to 85 viewers. A linear program that maximizes such a site's
worst viewer, with perfect time sharing, free uplinks and no join time, gives 0.28, 0.40, 0.25, 0.23 and 0.21 on generator seeds 1 and
21 to 24. So 0.3 is impossible on four of these five, and 0.15 needs time sharing. The next worst viewers watch a studio whose uplink
carries 5 of its 10 cameras.

## Large spaces

A cut of `flash_crowd`: 13 s, one gateway for each site, no crash, a rate scale of 0.05. Generator seeds 1 and 21 to 25, one run each,
guided the choice. *Surge* is the least value that a surge plan expects of each member for each camera. *Switch* is added to a new top
stream until it has flowed for 2 s. *Share* is the downlink scheduler's minimum share.

| Surge, switch, share | Quality | Worst viewer by seed, in points | `switch_ms` p99 by seed, s | p50, ms | `blank_ms` p99, s |
| --- | --- | --- | --- | --- | --- |
| Before | 0.630 | 0, 4, 0, 0, 0, 0 | 7.1, 5.6, 2.7, 2.5, 7.5, 2.6 | 447 | 6.7 |
| None, after the refactoring | 0.624 | 0, 4, 0, 0, 0, 1 | 3.7, 5.2, 2.6, 7.7, 2.8, 7.8 | 477 | 6.3 |
| 3, 0, 0 | 0.636 | 0, 4, 0, 0, 0, 0 | 3.6, 5.2, 2.0, 3.6, 2.1, 1.8 | 416 | 6.1 |
| 0, 4, 0 | 0.621 | 0, 2, 0, 0, 0, 0 | 1.8, 5.4, 2.7, 2.5, 2.0, 3.1 | 369 | 6.8 |
| 0, 10, 0 | 0.620 | 0, 2, 0, 0, 0, 0 | 2.9, 4.8, 2.3, 2.3, 2.5, 3.4 | 361 | 6.3 |
| 3, 4, 0 | 0.634 | 0, 2, 0, 0, 0, 0 | 1.6, 5.4, 1.7, 2.4, 2.0, 2.5 | 313 | 6.7 |
| 8, 10, 0 | 0.628 | 0, 2, 0, 0, 0, 1 | 2.1, 4.8, 2.0, 2.2, 2.9, 1.8 | 319 | 7.4 |
| 3, 4, 0.15 | 0.592 | 4, 2, 4, 1, 5, 8 | 2.2, 2.9, 3.5, 2.7, 2.8, 2.8 | 440 | 3.6 |
| 3, 4, 0.25 | 0.596 | 3, 3, 0, 0, 3, 7 | 2.5, 2.6, 2.8, 3.7, 3.0, 2.6 | 445 | 4.0 |
| 3, 4, 0.2, and deficits up to 8 times at any full line | 0.593 | 6, 8, 1, 0, 5, 15 | 2.4, 3.2, 2.2, 2.7, 3.6, 2.3 | 470 | 3.6 |
| The same up to 16 times, and faster | 0.558 | 2, 12, 1, 0, 4, 17 | 4.1, 4.8, 3.3, 2.8, 3.4, 3.2 | 541 | 3.5 |
| **8, 10, 0.15** | 0.607 | 6, 2, 3, 2, 1, 11 | 1.8, 2.4, 1.9, 2.4, 1.9, 2.5 | 339 | 3.7 |
| 20, 25 for 1 s, 0.15 | 0.604 | 7, 3, 3, 0, 1, 8 | 1.7, 3.5, 1.8, 2.3, 1.7, 1.7 | 304 | 3.9 |

**The trade.** The row "8, 10, 0" keeps the mean, and leaves some viewers blank for as long as they watch. The scheduler costs 2 points,
because one viewer's stream displaces one that a dozen share. It halves the long blanks, and the brief names blanks as its first
failure, so it is the default. On an 11 s cut of `thin_festival` (seed 21), all three rules take quality from 0.377 to 0.347, the
median switch from 444 to 276 ms, and the 99th percentile of blanks from 6.2 to 4.4 s.

Failures, on seed 1 of a 12 s cut, where the earlier rules gave a quality of 0.615 and a switch p99 of 2.3 s:

| Attempt | Quality | Worst viewer | Switch p99 |
| --- | --- | --- | --- |
| Every top rank is worth 3 more, always | 0.615 | 0 | 2.9 s |
| The blank cost doubles seven times | 0.566 | 0 | 6.8 s |
| A class of first streams by greedy cover, worth 4 | 0.565 | 0 | 6.3 s |
| All ranks of a viewer below 0.3 double without regard to the cause | 0.509 | 0.02 | 2.5 s |

**The wrong guess** was that a strict class would help a large space. Before the crowd switches, nearly every viewer is in it. Afterwards
the covers favour a few cameras, and another gets no tree for seconds.

## Small spaces

The old rule raised every higher rank of a blank viewer too, so one viewer could hold four streams at the price of a first one. A site's
blank viewers now bid for a greedy cover. Twelve random spaces of four sites and 32 viewers, whose uplinks carry 2 to 4 copies, guided
the choice. Not all of them can serve every viewer. With changing views, a ranking may hold local streams.

| | Constant views: quality, spaces with a blank over 2 s | Changing views: quality, mean of the longest blanks |
| --- | --- | --- |
| Before | 0.527, 3 | 0.666, 5.1 s |
| A constant value of 128 after a blank of 150 ms | 0.518, 4 | 0.637, 4.6 s |
| Doubling from 32 | 0.511, 3 | 0.634, 4.9 s |
| Doubling from 2 to 512, with a bonus for a granted stream | 0.528, 1 | 0.642, 3.3 s |
| **Doubling from 2 to 128** | 0.527, 2 | 0.643, 3.7 s |

A constant value failed because the first covers to be granted kept the uplinks. Doubling acts as a local search over the covers. The
limit of 512 with a bonus decided ties by order of arrival, and `PooledBids.SitesThatNoRelayCanServeDoNotCount` failed.

`constant_views_leave_viewer_blank` now has a longest blank of 707 ms, and `viewer_of_local_stream_loses_to_many_viewers` of 76 ms. Both
passed 20 of 20 runs, which are deterministic. `flash_crowd_leaves_viewers_blank` still has 2.5 s.

## `studio_day`

Its worst viewer has layer 0 of nearly every stream, so none of these rules applies. Weighting a viewer's upper layers by its recent
share to the power of -1.5 was tried on seeds 21 to 23, for 25 s at a fifth of the rate. The worst viewers went from 0.27, 0.46 and 0.30
to 0.28, 0.48 and 0.41, and the mean from 0.616 to 0.605. That is far from the target of 0.55 and already costs its one point, so it
was not kept.

## Result on seeds that guided nothing

The same cut of `flash_crowd`, one run each, against a8ae903b. Its quality also gains from the other changes since that release.
No run had a violation. **The worst viewer's 0.15 is missed on every seed, and the switch's 2 s on two of three.**

| Seed | Quality | Worst viewer | `switch_ms` p50 | `switch_ms` p99 | `blank_ms` p99 |
| --- | --- | --- | --- | --- | --- |
| 31 | 0.521; 0.610 | 0; 0 | 554; 287 | 8,372; 2,305 | 8,116; 7,761 |
| 32 | 0.562; 0.649 | 0; 0.02 | 562; 266 | 7,840; 1,992 | 7,473; 3,065 |
| 33 | 0.543; 0.507 | 0; 0.02 | 537; 444 | 4,063; **7,302** | 5,655; 3,194 |

On seed 33 six viewers never got their top rank, which was the same camera. Why its tree did not reach them was not traced. On seed 31
the blank viewers share a downlink of 9 streams with 80 others, and the deficit's limit of 31 is probably below its price. The report
does not yet list the viewers that no path can serve. The whole scenario, with its crash, was not run again.

On real processes, one run each, a8ae903b and then this design:

| Case | Quality | Worst viewer | Longest blank, ms |
| --- | --- | --- | --- |
| A viewer with a local stream, against 16 second ranks | 0.96; 0.69 | 0.33; 0.67 | 8,000; 80 |
| Five viewers of three streams, on a downlink for two | 0.80; 0.71 | 0; 0.57 | 16,000; 1,001 |
| A new space of four thin sites with constant views | 0.47; 0.48 | 0.18; 0.18 | 1,033; 822 |

## A cover that outlived an outage

With the cover, `ended_outage_leaves_viewer_blank` failed in 6 of 6 runs: two viewers kept their raised bids for the stream that had
covered them during an outage. Ending a viewer's membership while two sites grant it streams gave the blank viewer 107 of 150 frames,
because the others then bid for their old cover again. Preferring a granted stream among covers of equal value gave 150. The tables
above precede both changes.

## What stands in the way

On 6ae98513, seeds 31 and 33 of the same cut leave 24 and 31 of 1,000 viewers below 0.15, with a switch p99 of 3.5 and 3.9 s. Their
records show two groups. None of them switched, so the slow switches are a separate matter.

- **A downlink is full for nearly the whole run,** as for the 12 worst of seed 31. Their sites have 68 viewers on 400 Mbps and 83 on 160 Mbps,
  for streams of 15 Mbps. The deficit's limit is probably below the value of a stream that dozens share.
- **An uplink is full,** as for 18 of the 31 of seed 33. Of the 31, 15 watch one studio whose uplink carries 5 of its 10 cameras.

Both need time sharing at a price above the crowd's. The rows above that allow it cost 1.4 to 4.9 further points, and still leave a viewer at 0,
probably because each turn pays a join of about 0.4 s and the run scores only 8 s. A bound of 0.21 to 0.40 assumes free joins. No further attempt was made.
