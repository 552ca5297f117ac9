# The festival on one machine

## Problem

The 1,768 processes of `festival` needed about 37 cores, and an idle 32-core machine scored 0.59 with 21 violations at
`rate_scale` 0.03. Counts below come from `/proc/PID/task/TID/schedstat`, shares from `perf record -e cpu-clock`, and
packets by cause from temporary counters in the simulator. The machines were shared virtual ones: one binary used 5.3 or
7.3 cores depending on its neighbours, so small gains were measured with both versions running side by side.

## Roofline

A client's wakeup costs 55 to 75 µs whatever it does. The profile is flat, and `__errno_location` alone takes 2%: every
first touch of a page misses the TLB and the caches, under nested paging. So the count of wakeups is what matters.

| per site, at `rate_scale` 0.1 | necessary per second | cost each | cores for 64 sites |
| --- | --- | --- | --- |
| 10 cameras | 150 captures | 100 µs | 1.0 |
| 15.6 viewers | 900 frames and 235 instants | 65 µs | 4.7 |
| Emulator | 4,900 packets, 1.1 to a train | 10 µs | 3.1 |
| Active gateway | 4,900 packets each way, and 900 frames to viewers | 7 µs of kernel and cipher, cold | 4.8 |

That is 13.6 cores before any protocol work. Between sites 86% of the packets are payload, so control is not the cost.

## Changes

On 16 sites and 8 cores, unless stated.

| change | gain |
| --- | --- |
| Client heartbeats of 200 and 500 ms instead of 50 and 100; feedback, pings and probe polls inside a site without timers of their own; no wakeup of the library's thread after an instant; `publish_frame` sends on the caller's thread. Measured only together | Wakeups a second: camera 100 to 31, viewer 145 to 91, standby 554 to 326. 7.15 to 5.88 cores. Quality and switch time in 20 pairs of simulated runs: within noise |
| Pacing covers the measured wakeup delay | See below |
| A turn interval of 7 ms instead of 2 | Active gateways 34% less, all processes 20% less, equal quality. Used only while wakeups are late |
| One address layout for the testbed's clients, which lets them share branch predictions (the likely cause; the machine has no counters) | Clients 20% less. Nothing for gateways, which keep their randomization |
| Cameras at normal priority | 64 sites: their wait for a core fell from 3.5 to 1.6 ms; 0.682 to 0.708, one run each |
| Gateways at niceness -8, where permitted | 64 sites: 0.704 and 0.718 to 0.729 and 0.725 |
| 8 emulator threads instead of 5 for 64 sites | Lateness p99 4.2-4.6 to 2.0-3.5 ms, on different machines and without heavy steal time |

Failover never depended on the clients' heartbeats: the successor announces a higher term. They only decide how soon a
client leaves a silent gateway for another that claims to be active at the same time, now 450 ms instead of 125.
That delay rose from 125 to 450 ms at first. It is 125 ms again: an active gateway whose sibling is unheard or active too
returns to 50 ms, so only a site with a fault pays for the wakeups.

### The pacer's cliff

At a turn interval of 3 ms, median latency jumped from 199 to 275 ms. The low phase of the uplink's backlog bridges a
wakeup that is 2 ms late, which the turn interval already uses up. Any scheduling delay then idles an uplink that admission
has filled to 98.5%; the backlog stands, frames are late, streams move, and that costs more CPU time. Simulated, with a
temporary turn interval and exponential delays, as `view_quality` and median latency:

| interval, mean delay | before | fixed backlogs of 7 and 4 ms | **backlogs follow the 98th percentile** |
| --- | --- | --- | --- |
| 2 ms, none | 0.810, 191 | | 0.810, 191 |
| 2 ms, 1 ms | 0.777, 275 | 0.812, 209 | 0.811, 201 |
| 4 ms, none | 0.641, 285 | | 0.809, 196 |
| 6 ms, none | | | 0.811, 202 |

Fixed larger backlogs would give up the unqueued packets that the clock and the estimator need, on every machine.

## What failed

- **Huge pages for the heap:** no change, with 4 to 6 MB of each gateway in them.
- **`SCHED_BATCH` for clients:** 3 to 7% less on a machine with room, and 0.30 in the one run on 6 cores, where the
  default also fell to 0.19 a minute later: inconclusive, not taken. `SCHED_IDLE`
  made viewers wait 25 ms per wakeup.
- **Pinning each site to a core:** no gain beyond the noise.
- **No tail ping after any camera frame** until a loss is seen: ten full-rate cameras overflow a small socket buffer, and
  their repair took 75 ms. Only frames of up to 20 kB go without one.
- **Fewer timers also freed retained frames later.** A path now has a timer for that once its frames stop.
- **A turn interval of 3 ms everywhere** takes `rehearsal`'s busiest gateway from 0.27-0.29 to 0.25-0.26 cores, but every
  hop pays 0.5 ms more on every machine. Not taken.
- Wrong guess: longer intervals save little. They had been cut to 3.35 ms by the socket buffer's limit, and the cliff's
  churn ate the rest.

## What remains

At `rate_scale` 0.1 the festival takes 23 to 26 cores; the goal was 20. Two 15 s runs on a quiet host scored 0.73, with the
interval fixed at 7 ms; the 25 s runs in docs/testbed.md had busier hosts and the adaptive interval. One missed recovery was
traced: the viewer's only granted streams came from the crashed site and were then refused as unreachable, the rest stood
refused for bandwidth, and its next frame came 1.06 s after the crash.

An active gateway's profile is flat: kernel 27%, forest 15%, and no function of ours above 3%. Both ends of each of the
8,064 sessions between sites start a TLS handshake, which saturates the machine for the first seconds. A viewer wakes 4
times per instant; the gateway could hold small frames until the last of a tick arrives, which was not built.

## The recovery after the crash

At 094f22c the festival missed the 1 s recovery in 3 of 4 runs at `rate_scale` 0.1, and in 1 of 3 at 0.05. The cause was not CPU
time but the successor's backlog (large-spaces.md). Alternately on one machine, 094f22c and e94aaee:

| `rate_scale` | Before: `view_quality` (violations) | After |
| --- | --- | --- |
| 0.1 | 0.073 (125), 0.700 (1), 0.711 (0) | 0.606, 0.715, 0.730 (0) |
| 0.05 | 0.579 (1), 0.712 (0), 0.707 (0) | 0.711, 0.727, 0.727 (0) |

In the first pair the host took 290 and 90 CPU-seconds away from the virtual machine, and under 7 in the others. The runs
without raised priorities were not repeated.
