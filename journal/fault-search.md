# Fault search

## Problem

The promises must hold under any fault, and the ten shipped scenarios contain four gateway faults between them. The search
has to try 10,000 schedules in minutes, and each failure has to be small enough to diagnose.

## Decisions

| question | options | choice and reason |
| --- | --- | --- |
| Size of a schedule | The 8-site scenarios cost 9 CPU-seconds each at a tenth of their rate; 2 to 7 sites with 0.6 Mbps streams cost 0.15. | Small by default: 60 times as many schedules. `--base` keeps the large form. Its first 60 schedules found no defect that the small ones had not. |
| Isolation | Threads, or a process per schedule. | A process. A failed assertion or a hang is then one verdict and can be shrunk. System time is about 5% of the total. |
| Reference run for liveness | Always, or only when needed. | Only if the recovered quality is below 0.98, since no reference can exceed 1. |
| Regression tests | Seeds, or scenario files. | Shrunk files. Any change to the generator changes what a seed means; this one changed on its first day. |
| Where faults fall | Uniformly, or near each other. | Half start within 0.6 s of another's start or end, and half of the view changes within 0.3 s of a fault. Most shrunk failures below need two faults. |

Queues in schedules hold 100 ms. At 0.6 Mbps per stream the default of 50 ms would be a handful of packets. One-way delay
changes are limited to 4 ms per link, so that no path exceeds the 20 ms of asymmetry for which the promises hold.

## What it found

| failure | cause |
| --- | --- |
| `integrity.order`, 2% of schedules | A viewer that restarted within the deadline got cached frames older than those that its predecessor had shown. |
| `liveness.quality` | A link estimate that had fallen to its floor and was then handed to a standby never rose again. |
| `liveness.quality` | A 170 ms step in delay was taken for a full queue, and collapsed the estimates of the link and of the uplink. |
| `liveness.quality` | A last hop on which every stream was refused was idle, and so was never probed again. |
| `liveness.quality` | A downlink estimate stayed low after the capacity had returned. |
| `liveness.quality` | After a takeover, a low link estimate from the predecessor counted as confirmed for 15 s. Probing every seed raised `blank_ms` p95 on `gateway_crash` from 410 to 470 ms (three seeds); probing those below 0.6 of the prior left it at 413. |
| `liveness.quality` | A restarted gateway was active for 5 ms and sent a layout with only its own site. The viewer kept it, because the gateway that it returned to had nothing new to send. |
| `liveness.quality` | Small inter-coded frames got no parity, so one random loss cost a tenth of the measured window (journal/loss-repair.md). |
| `integrity.late`, `synchronization.spread` | A session that opened through a standing queue took the queue for a clock offset. |
| `rank_order.reason` | With two active gateways, the one that the cameras did not follow reported them offline. |
| `rank_order.reason` | A restarted camera's first frame was off the grid, and other streams were refused as unsynchronized for it. |

Two runs of seeds 1 to 10,000, as the fixes went in, had no violation of a promise or an invariant. The first had four
liveness failures and the second one, seed 6713. That one is not a slow recovery: an uplink that barely holds four inter-coded
copies, on a 181 ms path with a 250 ms deadline, keeps losing key frames with or without the faults, and the two runs' dips
fell into different seconds. The over-admission is not fixed, so the seed may pass or fail after any change. It passed in a
third run, after unrelated changes, in which no seed failed.

## What was wrong with the search itself

- The first version took the last five entries of the checker's per-second quality as the last five seconds. That list ends
  with the last second in which a viewer has a ranking, so the window lay 3 s too early. Three of the first five liveness
  failures were this; they were slow recoveries, but within the 5 s allowed.
- The checker demanded a `view_sent` for an empty first ranking, and from a pose viewer that never faces a stage.
- The checker added up a stream's absences from before and after a viewer was killed. The new process is a new viewer and
  cannot know of them.
- The synthetic camera could log two true capture times in reverse order after a negative step in `phase_ms`.
- The checker demanded recovery from a gateway fault while the only ranked camera published 298 ms after capture, on a 7 ms
  link with a 300 ms deadline (seed 31709). No product can deliver that. A stream is now excused if its publish delay, its
  fastest path and 10 ms of clock error exceed the deadline, and a view only if all its streams are excused. Counting every
  camera change as a fault would have been looser. At first a delay at any time after the fault counted, also one that ended
  at once or began after the limit; now it must affect the last frames that could prove recovery.
- The checker held a restarted pose viewer to its predecessor's view, although the new process faced no camera and so sent
  none (seed 44191). The first correction also passed a restarted viewer that had a ranking and never sent it;
  `load.viewer` now reports that.
- Seed 20733 cuts a downlink to a thirtieth 84 ms after a gateway's pause. The check is right: the viewer must get frames or
  be told `bandwidth` within 1 s. That seed and 6713 pass today, without a fix aimed at them.

## Recovery to within 2%

36 of 4,000 schedules ended more than 2% below their run without faults. We had guessed estimates that stay low.

| count | cause | action |
| --- | --- | --- |
| 24 | The measurement. Quality was summed by delivery time over a window that ends when the views are cleared, so an instant that waited for a repair fell out of it, and one tick is 3% of 2 s. | An instant counts in the second of its deadline. The window begins that much sooner after the faults. |
| 1 | A downlink estimate of 1.8 Mbps that frames of two packets never contradict (the one failure, at 0.80) | Below 4 Mbps it rises by a quarter every 1.6 s |
| 1 | An uplink estimate that stayed at 3.9 of 26.9 Mbps after cross traffic | [capacity-estimation.md](capacity-estimation.md#the-model-with-cross-traffic-was-a-trap) |
| 4 | Frames lost at random in the window; with inter-frame coding one loss costs several | None; the run without faults is as likely to have them |
| 6 | Uplinks of about 2 Mbps that hold their last copy with little to spare | Not fixed, and not traced one by one. A granted copy may stay where a new one is not admitted, so history decides. |

Afterwards 19 of the same 4,000 were more than 2% below, and one of them failed: seed 235 lost three frames of a lone
inter-coded stream in the window, and passes a few commits later.

## Streams that stayed refused

Six more seeds ended with a stream refused for bandwidth. We had suspected recent changes to idle probing and pacing, but
traces of the estimates showed older defects.

| seed | cause | action |
| --- | --- | --- |
| 44120 | A link's first measurement fell into a fault: 1.15 Mbps at 37% loss. That was no decrease, and the link carried no stream, so its next probe came 15 s later. | A first measurement below 15% of the prior is probed like a decrease. |
| 3767 | The same, but a loss trial had lowered the estimate before that measurement. | The prior is stored, and the measurement is compared with it. |
| 1053 | On a slow path the loss estimate averages over 30 s, so 0.2 s of corruption inflated each copy's predicted cost for the rest of the run. | The estimate restarts after 8 mean intervals without loss. |
| 4275 | Links that were measured through an uplink of 0.6 Mbps kept that figure. Probes of the uplink had also overdrawn the budget for link probes. | Probes of the uplink leave no debt, and those links rise with the uplink. Probing them instead was too slow: 0.61 became 0.71, of 1.00. |
| 43048 | No wrong estimate. A third copy needs 99.8% of the uplink; a granted copy may use 100% and a new one 98.5%. The run without faults admits it at the start. | Not fixed |
| 42357 | The uplink holds two copies. A granted inter-coded copy bids 1.73 times its value, and keeps out one of about 1.5 times its value. | Not fixed |

The fixes for 44120, 1053 and 4275 moved `view_quality` by +0.0004 on average in 14 runs (seven scenarios, two seeds, a tenth of the rate),
between -0.004 and +0.011. With all four fixes, none of seeds 1 to 10,000 fails, and 26 end more than 2% below.

The last two seeds are the price of the auction's hysteresis. These remedies, each after 3 s of refusal, were rejected:

| remedy | gain | cost |
| --- | --- | --- |
| The copy may use 100% | 43048 passes; +0.002 in the 14 runs | 16 status flips a minute on a link near a stream boundary, where the limit is 4 |
| The same, once per request | 43048 passes; +0.001 | 8 flips a minute |
| Its bid gets the incumbent's 15% | None | Not measured |
| The first, and its bid gets the inter-frame factor | 42357 rises from 0.67 to 0.87, but its reference to 1.00 | The factor takes 0.003 from `interframe` (four seeds) |

## Does it have teeth?

Nine planted bugs, 300 schedules each, were all found; the rarest in 9 schedules. As a second opinion on the checker, 409
schedules that use only the basic event types were also run through an independently written checker, which reported no
violation either.

The script counted the printed seeds. Once the search also printed those below the recovery target, a bug that was not found
could have counted as found. It now reads the summary's count.
