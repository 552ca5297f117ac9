# Capacity from a fitted queue model

## Problem

The forest admits streams up to the estimates. An estimate 10% low costs about 5 points, one too high loses frames, and
one that wobbles evicts streams. The traffic is admitted, not elastic: it is bursty at 15 Hz and usually below capacity.

## Options

| option | outcome |
| --- | --- |
| Increase until delay or loss appears, then back off (GCC, BBR) | Not built. It oscillates by design, by more than the 1-2% needed, and learns nothing while the traffic is below the estimate. |
| Delivery rate of busy periods | Not built as the main estimator. It needs to know that the bottleneck was busy, and a delay step or another sender's burst in the downlink looks the same. It remains for overflowing queues. |
| Replay the send log through two FIFOs and search for the capacity that predicts the reported delays | Chosen. One mechanism covers increases, decreases, probes, and uplink against link. |

The pacer is the same model: it sends while the virtual queue is under 10 ms. That queue makes both directions of error
visible without probing. The first version measured a 100 Mbps link as 100.5 from one probe. In a mesh of 8 sites the
median error was -0.4% and the 10th percentile -2.6%, with no change of admission in 11 s.

Figures below are from the tests' virtual network unless they name a scenario.

## What failed, and each fix by itself

| symptom | cause | fix | result |
| --- | --- | --- | --- |
| 50 to 100 Mbps took 4.75 s; 80 to 400 never happened | Wrong guess: the error is unimodal. A constant backlog fits a constant delay as well as no backlog does, and a slightly higher capacity fits worse than both. | Also scan from 4 times downward; drain a constantly busy queue every 200 ms | 0.45 s; 1.85 s at 180 ms |
| A halved uplink with 5 ms of jitter stayed halved | Each path saw a constant backlog | Alternate the uplink's backlog between two levels | from 4.65 s or never to 1.0 s |
| A path fell from 199 to 30 Mbps for 100 ms when the uplink halved | The nearest peer reports first | Hold the reported value until a second path can report | no false decrease |
| Bounding each segment's delay by the least delay seen: 90th percentile error +9% to +50% | On a full uplink a path never sees an empty queue | Bound only by packets with no virtual backlog, counted through both queues in series | +0.3% |
| 27 Mbps fell to the floor after a 170 ms delay step with 16% loss | It looked like a full queue | Require evenly spaced arrivals, or a second loaded path. The peer's standby is no second path. | estimate unchanged |
| Queues of 5 and 10 ms: 0% and 8% of frames on time | Lost packets made delays look short, so the estimate rose | The loss trial; no increase during unexplained loss | 90%, including a halving |
| At rate_scale 0.02, priors twice too high stayed | Probes overflowed the 7-packet queue, and the model kept the dropped packets | Leave them out | 99th percentile error from +100% to +0.7% |
| Uplinks fell from 100 to 10 Mbps at the start | Overflowing probes on two unmeasured links | Only measured links count for the uplink | not seen in the 256-site runs after it |
| Cross traffic at 70%: 35-80% of frames on time | The line is still fast, so the backlog delays less, which looks like spare capacity | A second uplink model, tried after a failed increase | 94-96% |
| 256 sites: 48 ms standing queues, 754 late frames | Handshakes and the standby were not paced, and a pacer at 100% never drains a queue | Pauses between probes and the uplink drainer: 334. Charging handshakes and ignoring young sessions' evidence: 13. Charging them twice, for the standby: 0. | 0 |

## The model with cross traffic was a trap

One source with an uplink of 100 to 300 Mbps and four receivers, 24 seeds of 45 s, a third of them with 4 ms of jitter and
0.8% loss. The uplink changes every 2 to 5 s ("steps"), or unresponsive traffic takes up to 70% of it for 4 to 12 s. In
the worst runs the estimate stayed at a third of the capacity for over 20 s. The model with cross traffic predicts a third of
the queueing at a third of the share, so the absence of a queue never reached the evidence threshold. That model is also the
nearer one to any uplink that has become faster, and a real fall within 1.5 s of a rise counted as a failed increase.

| `view_quality`, in points | steps | cross traffic |
| --- | --- | --- |
| bound: whole streams, no reaction time | 57.9 | 49.7 |
| before | 54.7 | 46.0 |
| evidence scaled by the share | 55.1 | 48.3 |
| that, and a fall to under 0.75 of the earlier capacity is no failed increase | 55.4 | 48.3 |
| the first, and inconclusive evidence raises the share by 10% | 55.4 | 48.5 |
| the first two, and the receiver reports 12 lost packets within 10 ms | 55.6 | |
| not kept: forgetting the failure when the slow line fits clearly better | 54.9 | 46.5 |
| not kept: forgetting it after 6 s instead of 30 s | | 46.1 |

The four kept changes raise `throughput_traces` from 81.6 to 82.0 and leave `bad_links` at 85.9 against 85.8 (six seeds each).

## Probing without a limit

An idle gateway with a 400 Mbps uplink on a 30 Gbps network sent 563 Mbps of padding: each increase asked for another probe,
and the budget is a share of the estimate. Padding now stops at twice the configured uplink, unless frames fill the path.

## Tried without gain

- On the steps above: an overflow recognized after 40 ms instead of 70 (-0.1, as its rate is less exact); fits every 50 ms
  (0.0); changes from 2.5% in the short window (+0.1).
- A paced backlog of 6 ms instead of 10 ms: mean `view_quality` 0.838 against 0.837 over 12 runs of six scenarios, within
  the noise. 10 ms stays, for its tolerance of late wake-ups.
- Probing less on a busy uplink did not move `view_quality` beyond the noise (0.724 to 0.700 and 0.648 to 0.657 on two
  28-site festivals). Nearly all probe bytes of a short run are those before time 0. It stays because it bounds the cost.

## Cost

Searching every 100 ms took 11% of the simulator's CPU at rate_scale 0.1. Searches are now skipped while the error is
usual; the replay takes 3.5% in `rehearsal` at full rate.

## Real processes

With the same commit, `view_quality` on the testbed and in the simulator was 0.998 and 0.998 on `ample` (no refusal),
0.883 and 0.887 on `spin_storm`, and 0.808 and 0.812 on `bad_links`.

## Where the last tenth of an uplink goes

A full 200 Mbps uplink in `spin_storm` carries 12 streams of 15 Mbps, which is 90%.

| share | use |
| --- | --- |
| 3.3% | Headers: 28 bytes of IP and UDP, 16 of the tag, 9 of our own |
| 0.8% | Loss repair at 0.02% loss; 6 to 8% on `bad_links` |
| 0.2% | Control |
| 5.7% | The remainder, less than one stream. Probes and prefetches use some of it |

A thirteenth stream would need all overhead below 2.6%, of which IP and UDP take 1.9%. Uplinks of 300 and 400 Mbps, whose
remainder is small, are 98 to 99.8% busy. Using the remainder means granting and refusing one stream in turn every few
seconds; we did not build that churn. Admitting closer to the capacity, four seeds each:

| admit, keep | `spin_storm` | `rehearsal` | `bad_links` | added median latency |
| --- | --- | --- | --- | --- |
| 0.985, 1.0 (kept) | 88.4 | 88.4 | 84.6 | |
| 0.997, 1.0 | 88.6 | 88.4 | 84.8 | 1 ms |
| 1.005, 1.02 | 88.5 | 88.2 | 85.3 | 10 ms |

## What is left

On uplinks that follow public throughput traces (74 steps in 30 s), `view_quality` was 0.826 against a bound of 0.863.
In `rehearsal`, lost frames cost 0.54 points, against 0.30 in `spin_storm` without drift, so better link estimates can
gain little there.
