# Trees that the source plans and each frame carries

## Problem

0.2.0 reached 0.68 of the bound on `studio_day`, 5% more than sending directly. In points of 100, simulator, generator
seeds 1, 11, 12 and 13:

| | refused: bandwidth | no timely path | joining | broken chains | other |
| --- | --- | --- | --- | --- | --- |
| `studio_day` | 12.1 | 11.1 | 6.1 | 6.8 | 1.3 |
| `studio_day_low_delay` | 17.2 | 1.5 | 3.9 | 2.2 | 1.0 |
| `hot_studio_day` | 18.2 | 2.3 | 1.4 | 6.2 | 0.5 |

These and the following findings preceded this work. Time binds: 20 ms more deadline gave `studio_day` 2.6 points, while
unlimited links or downlinks, no loss or no crash gave at most 0.7 each. A frame-level model with one central planner and a
tree for each frame scored 0.646 with large key frames and 0.745 with small ones. Stripes added under a point. Its main
throttle was to request key frames only into a short queue (10.7 points).

The auction counts mean rates. A displacement breaks a chain, so moves were priced out of use, and relaying an inter-coded
layer through a site that does not watch it was banned.

## Design

Each source plans its own trees against everyone's reports. A central planner had lost two points to its round trip
(central-planner.md), and a join of an inter-coded layer must reach the source anyway, for the key frame. Layer 0 stays with the
auction, so no promise depends on the plan. The cost of a queue is the value that it is expected to lose, which needs no
scale: one viewer or a hundred give the same decisions.

## What happened, in order

Simulator, `studio_day_low_delay` at the full rate, mean of seeds 1 and 11 to 17, unless stated. A difference under 0.3 is noise.

| step | quality | layer drops a minute |
| --- | --- | --- |
| The auction | 74.4 | 40 |
| First version: a hard capacity limit, and a new receiver's value divided by 1.4 | 73.7 | 86 |
| The same, but layer 0 does not pay the routed tracks' price | 71.7 | 72 |
| A smooth overload cost over 15% of the capacity, a join cost, a move cost, 8 ms a hop | 75.7 | 53 |
| The same without exchanges | 75.4 | 46 |
| The same over 30% | 76.5 | 27 |
| Over 15%, with bids of refused requests at 0.35, 0.7 and 1.0 of their value | 76.3, 74.7, 71.2 | 33, 26, 23 |

- **The first hysteresis did nothing.** A copy's own risk is proportional to its value, so scaling the value scales both sides.
  A join cost that is subtracted works.
- **Layer 0 decides `hot_studio_day`.** Without a price it leaves the source seven times: 61.5 against 71.6.
- **Refused demand was invisible.** One studio used 103 of its 285 Mbps for its own upper layers and refused rank 1, while
  other sources' small, dense tracks took detours through it. Bids fix that, but each also throttles admission, hence the small share.
- **Sources oscillated against each other**, with a period of 2 to 4 ticks, even with constant views. A wide overload cost had
  hidden this by leaving uplinks 15% empty: `preview_storm` was 3.6 points below the auction. Two changes ended it. Each plan reviews a
  random fifth to third of the copies, and an exchange checks at its end that the new receiver is still worth keeping. In 20 s
  cuts the gap became 1.4, with half the auction's drops, and a narrower overload cost closed it.
- **A path through another requester always won**, because its gain counted both. Trees were deep on idle links.
- **A rented relay needs its own step**, which inserts it above two receivers. Neither half is a gain alone.

The constants come from four factorial runs of about 190 simulations each, at half the rate, over the same seeds. The standard
error of an effect was 0.1 to 0.3, and 0.5 to 0.7 on `hot_studio_day`.

| factor | `studio_day` | low delay |
| --- | --- | --- |
| Bids at 0.35 instead of none | +1.2 | +1.3 |
| 9 instead of 4 ms for each hop | +0.4 | +0.5 |
| Overload centred on 106% instead of 98% | -0.8 | -2.3 |
| Key frames count 1.15 instead of 0.9 times | +0.4 | -0.4 |
| Layer 0 is four times as afraid of lateness | -0.6 | -0.3 |
| Planning 25 instead of 6 ms before the tick | +0.4 | -0.1 |

**No gain:** four times the search; pose prediction 1.8 times as far ahead; a fifth of layer 0's prefetch value; returning the mean
price to each receiver, so that prices steer without throttling (-1.6); judging every auctioned parent by its measured delay (-0.4).

## Which design carries what

Seeds 1, 11, 12 and 13 at the full rate, with the same send order, key-frame scheduler and playout, before the last two
changes to the search. `--policy auction` selects the first column.

| | auction | routed |
| --- | --- | --- |
| `studio_day` | 66.1 | 68.3 |
| `studio_day_low_delay` | 75.0 | 76.7 |
| `hot_studio_day`; its broken chains | 75.0; 3.5 | 76.8; 0.9 |
| `preview_storm` | 77.4 | 77.8 |
| `ample_day` | 97.7 | 97.4 |
| `studio_day_scalable`; its layer drops | 83.0; 144 | 83.5; 73 |
| `layered_storm` | 88.1 | 87.3 |
| `layered_thin` | 59.8 | 57.1 |

Where only rates bind, the auction wins: an uplink's owner decides alone and can fill it, while eight planners with stale
reports must leave room. No setting of the planner came within a point on `layered_thin`. A space without inter-coded upper layers
therefore stays with the auction. A larger hold bonus there cut `studio_day_scalable`'s drops only from 135 to 110, and was not kept.

## Where the two meet

An independent review found that one auctioned copy on a tight uplink starved every routed receiver of that track, because
the planner did not know its holder. A site that holds such a copy now serves its routed viewers from it, and a refused site may
join it. The review also found that a report outlived a takeover by a 0.2.0 gateway. A successor that planned before all
neighbours had reported lost frames in 39 of 40 graceful stops; waiting for them leaves 1.

## What bounds it

`./run bound --timed` adds serialization in a way that holds for any scheme, including frames split over every path. That
freedom makes it nearly worthless on `studio_day`: 0.1 to 1.3 points below the plain bound. It matters on `hot_studio_day`.

A narrower linear program is no bound, but shows the cost of this design's rules: at most three hops, one path that carries
the key frame, 94% payload, 6 ms a hop and 20 ms of margins. It has no reaction time, and divides copies freely. Mean of five
moments of seeds 1, 11, 12 and 13:

| | ideal links | those rules | routed, simulated |
| --- | --- | --- | --- |
| `studio_day` | 91.9 | 83.2 | 68.5 |
| `studio_day_low_delay` | 91.9 | 87.3 | 77.5 |
| `hot_studio_day` | 93.9 | 85.4 | 78.3 |

Of the rest on `studio_day`, joins cost 4.6 points and broken chains 2. The other 8 are refusals that the program avoids.
[routing-plateau.md](routing-plateau.md) separates their causes.

## A mistake at the boundary

The first fix for auctioned copies kept such a copy for as long as any routed viewer used it, which cost 2 points on `studio_day` (66.9 against 68.9 on
seeds 14 to 21). Only a sweep showed it. A site now keeps the copy only for its own viewers.

## On real processes

On a quiet machine with 32 cores, three alternating runs of seed 11 gave 66.0 for 0.2.0, 71.3 for the auction and 71.1 for routing. Most
of the release's gain therefore comes from the changes that both designs share. In the simulator, on seeds 901 to 904, which nothing was tuned to,
the three give 62.1, 67.5 and 68.5.

With one run of each of those seeds on a quiet machine, 0.2.0 gave 61.5 and the release 67.4. Twelve runs of each on a shared host, before the last fix, gave 60.7 and 62.2.

On hosts that delay the emulator by 10 ms or more, standbys take over from live gateways 8 to 34 times a run, and quality falls by up to 26 points. 0.2.0
also collapses on such a host, but with fewer takeovers. The cause of that difference is open.
