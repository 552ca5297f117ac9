# A flash crowd: the source advises its trees

## Problem

In `flash_crowd`, 750 of 1,000 viewers at 64 sites turn to one source whose uplink carries 12 copies of its 10 cameras. 0.2.0 was
worse than 0.1.0 there and on thin festivals. All figures are from the simulator.

`view_quality` at a rate scale of 0.05, one run each. Most of the loss came with the forest's redesign, 85fc216 and 864fa5a.

| scenario, generator seed | 9ef24cf (0.1.0) | 77a547b | 864fa5a | 088a95b | c666446 | 70374ab (0.2.0) |
| --- | --- | --- | --- | --- | --- | --- |
| `flash_crowd`, 1 | 0.457 | 0.454 | 0.407 | 0.420 | 0.400 | 0.418 |
| `flash_crowd`, 11 | 0.461 | 0.412 | 0.406 | 0.413 | 0.413 | 0.380 |
| `thin_festival`, 11 | 0.341 | 0.344 | 0.310 | 0.304 | 0.304 | 0.313 |
| `festival`, 11 | 0.693 | 0.698 | 0.657 | 0.661 | 0.655 | 0.697 |

At the end of seed 11, the ten hot trees reached 1, 16, 16, 32, 38, 39, 40, 41, 49 and 53 sites, with half of the space's uplink
capacity spent on less valuable streams. A camera's only copy went to the site that asked first, in one case 105 ms away, and
its subtree's bid then kept it there. One camera had no copy while another had three.

## Tuning the auction did not help

The experiments use an 11 s cut at a rate scale of 0.1, with one gateway per site. These are main effects in points, from 48 runs of
a Plackett-Burman design; the noise is about 0.6.

| change | effect |
| --- | --- |
| late frames lower a whole stream's bid; no cached frames from a full parent; a tenth of the probes | +1.0 to +1.1 each |
| a cost of 5 per second of delay, as in 0.1.0 | -1.7 |
| counting 90% instead of 40% of a holder's queueing delay | -2.2 |
| filling uplinks to 94% | -1.9 |
| ten others: margins, hold bonus, move cost, number of adverts, fallback bids and so on | -0.6 to +0.5 |

We had expected that trees were too deep because delay was too cheap. Making it dearer only refused more sites: the trees were
rooted in the wrong place, and no single site's move could repair that.

## The plan

Three hops fit the deadline, so a few sites must each pass one track on to many. Which ones is a covering problem. Electing them by a hash
needs no messages, but sites disagree about their neighbourhoods where links are missing, so we did not build it. Instead
the source collects each neighbour's uplink, nearest sites and values, and covers them greedily. The plan is only advice to
the auction, so that failures, other sources and gateways of 0.2.0 need no new handling. Its cost at the source does grow with
the audience: one report per site, at most twice a second.

Mean of generator seeds 1, 11, 12 and 13 on the cut, in points:

| | quality |
| --- | --- |
| auction alone | 50.2 |
| **with the plan** | 54.9 |
| **also** at most three hops, a track limited to 60% of a relay, late frames in bids, no fallback bids, and the release's link and playout changes | 59.5 |
| that, with **a relay expected for every 5 instead of 7 sites** | 60.7 |
| that, with **transits only where nearly free** (a price factor of 20; 16 was chosen) | 61.1 |
| that, with four times the cost of a blank viewer | 55.6, and the worst viewer still had nothing |

The first version also planned for sources with many sites of low value, and lost 0.5 to 0.8 on two festivals. Only sites that
can pay a relay's price count now. On two seeds, the plan then changed `layered_festival` by +1.3 and `festival_day` by -0.6.

## Control traffic on thin uplinks

`layered_festival` at a rate scale of 0.02 has uplinks of 1.6 to 8 Mbps, and 0.2.0 sent 2.6 Mbps of control packets from the median site.
Lost packets tripled each urgent message, and missing frames made children search for other parents. First 8 s of seed 11:

| | `view_quality` | the thinnest source's uplink queue | late frames |
| --- | --- | --- | --- |
| a budget for repeated requests and mirrored messages | 0.19 | 48 ms | 19 |
| also control packets paced at a third of the uplink | 0.23 | 47 ms | 64 |
| **also fewer repeated handshakes** | 0.32 | 10 ms | 0 |

Other changes of the release also lie between these rows. The last step surprised us. Each gateway's handshakes were limited by its own uplink, but 126
gateways together filled a thin downlink, and every session measured its clock and capacity through that queue.

On `festival_day`, the table of all sites' rigs was 1.5 of 2.3 Mbps of control traffic; it now spreads by gossip.

## Headroom for inter-coded tracks

Admitting them at 110% of their rate gained 0.5 points on `festival_day`, and cut the graceful stops that lose a frame on full uplinks from 20
to 7 of 160. It cost 1.4 points on `large_keyframes` and 2.3 on `interframe`, so it was not kept.

## Result

Whole scenarios, one run each. `flash_crowd` at its own rate scale of 0.2, on generator seeds that were not used above:

| seed | bound | 0.2.0 | now | of the bound | `switch_ms` p99, 0.2.0 and now |
| --- | --- | --- | --- | --- | --- |
| 14 | 0.760 | 0.454 | 0.591 | 0.78 | 11,782; 2,956 |
| 15 | 0.767 | 0.508 | 0.630 | 0.82 | 11,888; 4,476 |
| 16 | 0.784 | 0.514 | 0.661 | 0.84 | 11,004; 1,871 |

The worst viewer still gets nothing. In the traced runs, quality settled about 2 s after the last viewer had turned, and late frames at the
leaves then cost 7 points: the source's last copy leaves 60 ms after its first, which the bound ignores.

At a rate scale of 0.1, the median site's gateways send 0.8 to 0.9 Mbps of control traffic in `festival` and `layered_festival`, and 1.4 in
`festival_day`. With 256 sites, 4,000 viewers and three layers at 0.05, they send 1.9 Mbps; `view_quality` is 0.63 and `view_coverage` 0.99.

Most violations of the 1 s recovery were wrong reasons. A starved viewer's last stream arrived late through full uplinks, and stood as `unreachable`.
The gateway had the evidence for `bandwidth`, but dropped it from the status of a flowing stream. At a rate scale of 0.02, where uplinks
have 1.6 Mbps, a few of 1,000 viewers still miss the recovery in about a quarter of the runs.

## On 65 machines

[performance.md](../docs/performance.md#scaling) has the method. **`festival_day` is worse than in 0.2.0 there, though it is better in the simulator.**

| | `view_quality` | `view_coverage` | refusals for `uplink_full` | machines whose emulator fell behind |
| --- | --- | --- | --- | --- |
| 0.3.0, simulated | 0.656 | 0.972 | 5,615 | |
| 0.3.0, two runs | 0.511, 0.505 | 0.923, 0.909 | 29,961, 31,647 | 26, 21 |
| 0.2.0, one run | 0.562 | 0.967 | 3,973 | 14 |

The cause is open. The uplinks carried only 2% less payload than in 0.2.0, but twice as many frames missed their send deadline, and standbys took over from
live gateways 4 or 5 times a run, against none. The failure detector's timeouts in the election are unchanged. Next, add scheduling jitter to the simulator.

Both releases, and the simulator, keep a dead site's streams refused with a false reason for seconds, probably while routes count to infinity.

## Late frames without a time source

At a rate scale of 0.02, 6 of 16 runs of `flash_crowd` and `thin_festival` show 115 frames up to 3.8 ms late; 0.2.0 shows 2 in 2 runs, at a much lower
quality. Seed 19 of `flash_crowd` has 94 of them, all from one source. The route's clock error must exceed its bound plus the asymmetry margin. Pacing
handshakes and adding half a packet's time for each hop did not remove them. Untested: a standing queue on full uplinks biases every hop the same way.
