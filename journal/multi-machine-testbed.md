# Running the testbed on many machines

## Problem

The promises compare a camera's time with a viewer's to within milliseconds, the machines' wall clocks agreed only within
tens of milliseconds, and one test steps a wall clock on purpose.

## Options for a common time

| option | verdict |
| --- | --- |
| Trust the wall clocks | The error is as large as the 33 ms window |
| Correct the histories when merging | Views and events would still happen at the wrong times |
| **Take time 0 from one machine by probes before the run, then use the monotonic clock** | Chosen. The strict bound is half the least round trip: about 1 ms a machine |

Tolerances between two clients came to 3 to 6 ms, and 9 ms where drift had to be measured over 260 ms paths. No run
needed the allowance.

The first version did not tell runs apart. A launcher that started while the previous run's reference was still alive
aligned to that one, 25 s off. The merge showed a tolerance of 50 s, which is how it was found. Probes now carry the start
time.

## The emulator on several machines

Every machine has a socket for every gateway, on the same port numbers. The sender's emulator applies the uplink and the
link and forwards to the receiver's, which applies the downlink. That keeps one owner for each queue, and needed only two
flags in the forwarding decision.

## Results that surprised

- Full rate worked at once on 24 machines (0.870, against 0.867 on one), although the tunnels cost over a core.
- Packing sites failed: 128 sites at two per 4-core machine scored 0.35 with 100 violations, and 256 at four per machine
  0.01. With 4 cores for each site they scored 0.61 (the simulator: 0.62) and 0.51. The processes' own CPU time was only
  half of the machine in the failed runs, so the tunnels' cost per packet is the likely rest. The build also changed
  between the two attempts.
- Overloaded machines break more than timing. In every starved run some frames were late or out of synchronization, so
  clock offsets that are measured through long scheduling delays are not yet safe.
- The festival on one machine was tried at `rate_scale` 0.02 on 10 cores, and at 0.1 and 0.05 on a share of 10 and 21 of
  32 busy cores. Quality was 0.00, 0.00 and 0.04. It was not tried on an idle machine.

## Small socket buffers

Twenty `gateway_crash` runs from generator seeds 101 to 120, at full rate on 8-core machines, had no violation. Sixteen
scored 0.77 to 0.87; the two below 0.84 were those in which the emulator fell behind. The other four ran with
`net.core.rmem_max` at 212,992 and scored 0.43 to 0.75: all 80 cameras fire at one tick, the gateways wait for a core, and
their sockets overflow. One 16 s run of each remedy, on different machines:

| clients' scheduling | datagram trains dropped at gateways | `view_quality` |
| --- | --- | --- |
| default | 49,816 | 0.660 |
| `SCHED_BATCH` | 33,672 | 0.720 |
| niceness 10 | 15,570 | 0.795 |
| both | 12,999 | 0.804 |
| **niceness 10 for cameras only** | not recorded | 0.762 (0.862 with 4 MiB buffers) |

Viewers keep their priority because they hold the deadlines. Several `SO_REUSEPORT` sockets for one gateway would multiply
the buffer without root, and were not tried.

## A decay that was not one

In the first 30-minute run, quality held at 0.855 for 900 s and then fell to 0.57, with flat memory and no violation.
Counter wrap, a leak of tree edges and clock drift were all wrong guesses. Only viewers restarted after 900 s were affected,
and they received only cameras restarted after 900 s. At 895 s the executable had been replaced by a build with a longer
frame envelope, and the launcher restarted clients from that path. Restarts now execute the launcher's own image.

## Scaling with sessions to 72 sites

Real processes at `rate_scale` 0.1 with 4 cores for each site, before large-spaces.md and clock-error-bound.md. The sizes up
to 64 were repeated at 9a1e585 for docs/performance.md; 128 and 256 were repeated only in the simulator. The run of the 8
studios on 24 machines was not repeated either.

| sites | `view_quality` | of bound | `switch_ms` p50, p99 | control kbit/s, median and busiest site | cores, median and busiest | MB, largest | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 0.672 | 0.95 | 234, 8,172 | 346, 492 | 0.17, 0.20 | 23 | 0 |
| 16 | 0.794 | 0.97 | 109, 639 | 629, 1,222 | 0.19, 0.27 | 26 | 0 |
| 32 | 0.736 | 0.96 | 121, 536 | 755, 1,456 | 0.20, 0.28 | 27 | 0 |
| 64 | 0.689 | 0.95 | 136, 633 | 988, 1,863 | 0.24, 0.34 | 29 | 0 |
| 128 | 0.610 | 0.87 | 177, 3,114 | 1,393, 2,913 | 0.27, 0.54 | 31 | 0 |
| 256 | 0.506 | 0.74 | 238, 7,501 | 2,065, 5,873 | 0.32, 0.52 | 33 | 19 |

## Runs up to 0.2.0

`festival` has 1,768 processes and needs a whole 32-core machine, of which it uses 22 to 26 cores. The figures are from
`./run testbed SCENARIO --output-directory DIR --rate-scale X` as root, with another draw of it than
`scenarios/festival.json`, on a virtual AMD EPYC machine.

| `rate_scale` | `view_quality` in three runs | violations |
| --- | --- | --- |
| 0.05 | 0.711, 0.727, 0.727 | 0 |
| 0.1 | 0.606, 0.715, 0.730 | 0 |

At 0.1 the machine is at its limit: the emulator falls behind, and the host's other load decides the score. It needs the
right to raise priorities at that rate. The handshakes saturate the machine
for the first seconds.

Where the user may, the emulator runs at niceness -15 and gateways at -8.
[cpu-per-wakeup.md](cpu-per-wakeup.md) has the costs by cause.

### A long run

`./run generate DIR --kinds soak --seed 7`, on 8 cores: 30 minutes of storms, drift and restarting clients at a quarter of
the rate, without a violation. `view_quality` is between 0.850 and 0.860 in each 5 minutes. An active gateway's memory rises
by at most 0.8 MB after the first 5 minutes, to under 30 MB.

### Measured on several machines

All machines were virtual, with 3 to 8 AMD EPYC cores, joined by tunnels with a 1,500-byte MTU and a least round trip of
2 to 3 ms. Each row is one run of release 0.1.0, checked without any allowance for the clock tolerance.

| run | machines | faults | `view_quality` | violations | clock tolerance |
| --- | --- | --- | --- | --- | --- |
| 8 studios at full rate, 90 s of storms. The network itself applied the links' delays (20 to 180 ms), rates and loss; the emulator only uplinks and downlinks | 24: one for each gateway, one for each studio's clients | An active gateway's machine lost power; a studio was cut off for 6 s; another's wall clocks stepped by an hour and back | 0.853 | 0 | 9.0 ms |
| `festival`: 64 sites and 1,000 viewers at `rate_scale` 0.1, with two storms | 64 | A gateway was killed in a storm, and three whole sites lost power | 0.708 | 0 | 4.4 ms |

In the first run the busiest gateway used 0.29 cores and 44 MB. In the festival a site's machine used about 0.7 of its 3
cores, tunnels aside: 0.23 for the gateways, 0.03 for cameras, 0.11 for viewers and 0.32 for the emulator.
