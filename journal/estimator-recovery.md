# Estimates that stayed wrong

**Problem.** The estimator's tests each use one seed. With other seeds about 3 of the 90 failed, and the fault search found
estimates that stayed low after a fault. All figures are simulated.

**Method.** 37 families of lines on the tests' network, with 24 random draws each of rates, delays, jitter and loss: steps,
collapses, shapers, policers, TCP, Wi-Fi, and meshes whose routers stall for up to 25 ms. The score is frames on time less
frames missed, in percent of the frames sent before the change. That network repairs no loss. Runs whose last estimate was
far from the truth showed each defect below; means hid them.

| symptom | cause | fix | gain in its family |
| --- | --- | --- | --- |
| A 1000 Mbps uplink with 80 Mbps links admitted 11 to 80% | Unmeasured links, or one stalled path, fitted fq_codel with 2 to 8 competing flows | Two measured paths with frames, and significance without the best of them | mean uplink error with stalls from 1.6% to 0.03% |
| A third of collapsed last hops never recovered | The noise was estimated from the wrong model's error, so with 8 samples or fewer no search started | Search first | +61; between sites +4 |
| A sixth of faded Wi-Fi hops stayed at 5% | A probe arrives in one or two batches | Its delivered bytes bound the rate from below | +32 |
| A Wi-Fi hop started at 3.6 of 70 Mbps | Delayed heartbeats before the first frame were a standing queue | Frames must span the interval | 2 of 15 seeds of one test |
| A shaped uplink stayed at half for 30 s after other traffic | A failed increase barred the next | Retry at growing intervals, unless overloads reproduce the rate | +8 |
| A policer below its contract dropped a third of the packets for good | Lost tails of trains fitted the configured rate with an ever smaller bucket | A bucket too small to pace by is no explanation | +12 |
| A policed downlink lost 11% of the frames | Overflowing probes limited the senders before any frame | Probes start the lease but limit nobody | +13 |
| Links stayed at a quarter after a TCP download | Withdrawing one decrease forgot the peak rate | Keep it | one test |
| A downlink fell to the offered load | Two routes became longer | A delay is a route's while another path's packet passes | one schedule |
| A route step on a full downlink was reported as TCP | The floor lags by 2 s, and still passed earlier levels | Count levels only after that | 4 of 15 seeds to none |

One turn now fits at most eight paths, and failed searches for a fair queue have a budget. Before, the fit made turns of tens
of milliseconds in a space of 64 sites.

## What failed

- Comparing a fair queue with the best slower links changed nothing: the search for those links had the defect of the second row.
- A longer probe backlog on Wi-Fi, scaled by the noise, gained 5 after fades and cost 2.4 on a steady hop.
- Retrying a large bucket's configured rate every 2.5 s cost a line below its contract 2 to 5% of its frames. Such a line
  waits 30 s again if it keeps over half of its rate, so it also recovers that slowly.

## Constants

50 changes were tried one at a time. 163 named constants became 146; the target was 100.

| removed or derived | effect |
| --- | --- |
| Raising links with the uplink; a floor on decreases beside other traffic; three special cases of increases; a test for trains longer than the bucket | none |
| Separate thresholds for a full, limiting or recovering line, and for unusual errors | within the noise |

| kept | without it |
| --- | --- |
| A decline means responsive traffic | -10 beside TCP |
| Responsive traffic that returns is recognized at once | 6 of 15 seeds of the TCP test fail |
| Probing after a very low first measurement | a session that opens during a collapse stays low |
| Trains of three packets on slow paths | -4 after collapses |
| Early reports; 3 ms between a probe's samples | link errors grow by a tenth |
| The alternating uplink backlog | no worse estimates, but a constant 10 ms queue while the rate is in doubt |
| Three tables of search ratios | a generated grid scored the same, but moved a random packet loss into the window of one fault schedule |
| A third initial probe | a fifth fewer probe bytes, nearly all before the first frame; no gain in score |

Many of the rest are the wire format, limits of queues, or guards against real machines' noise, which this network cannot judge.

## Accuracy in `studio_day`

At `rate_scale` 0.25, uplink estimates equal the truth, and admission sees 0.5% less. Link estimates have a median error of -0.5%
and a 10th percentile of -3 to -5%. The long queue is in the downlink, where the senders' bursts meet: at one site of seed 1,
37 ms at the 95th percentile. Unlimited downlinks gain 0.5 points over four seeds.

## What is left

- TCP under fq_codel is taken for slower links in a third of the seeds of its test.
- A delay step together with 15% loss lowers a link's estimate in a quarter.
- Of 24 policers below their contract, 2 to 4 end with an estimate over 20% too high. Random loss spoils the rate between drops.
- A slow path that has not lost a packet yet gets no spare parity, so its first random loss can break a chain.
- Behind a queue of 5 to 20 ms, a link takes over 5 s to follow an increase.
