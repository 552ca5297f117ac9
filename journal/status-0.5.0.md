# Status of 0.5.0

Verdicts are model-labelled. [changed-tests-0.5.0.md](changed-tests-0.5.0.md) lists every replaced test, and the external scripts
that need a setting. (s) marks a simulated figure. Real-process figures of audiences are from loopback on idle cores. No camera,
sound card, GPU, headset or network interface was tested as hardware.

## Issue 40: open

All eight redesigns are merged.

| Must or target | Figure |
| --- | --- |
| Every W and L row is fixed | **Missed in part.** Row 2: `air off` can exit with 0 if no reachable process remembers a publisher at a replaced gateway that still runs; [replaced-gateways.md](replaced-gateways.md) shows why. Row 71: see below. Rows 22, 23 and 25 are fixed for recordings, 29 to 34 and 37 to 39 for reliable subscriptions, and 24, 53, 60, 67 and 69 by a true statement |
| Each with a test that fails on a8ae903b | **Missed in part.** Many new tests use new interfaces, and were not run there |
| 10,000 fresh schedules without a false reason or safety violation | **Missed.** Seeds 71000000 to 71009999 on 4de2d4b7: no safety violation, 1 false reason (since fixed) and 29 liveness failures. A later search found 72000687, which is open. [15 separate causes](stale-evidence.md) are fixed, and more are likely. The checker rejects a true status in 66005608 |
| A non-author tried each redesign, and confirmed the replaced tests | Done (`check-*.md`), but for reasons only the checker's rules were reviewed, and the dashboard's fixes had no independent test. [Five tests remain looser](check-replaced-tests.md), and one case has none |
| `studio_day` on the testbed, within one point | Met before the changes of issue 44: 0.619, 0.629 and 0.630 against 0.631, 0.598 and 0.625, with no violation |
| 3,000 lines fewer | Missed |
| The hang after `fork` | Reproduced and fixed |
| Audio lost in a crash on 170 ms links | Not reproduced |

Of [180 external scripts](external-scripts-0.5.0.md), 170 pass, 2 are known issues, 4 are obsolete and 4 need 0.2.0. A replaced gateway
that hears nobody keeps serving guests a camera that lists every gateway, unlike in 0.4.0; `air off` then names that camera and exits
with 3. `machine_pause_shared_by_clients` stated a false clock error in 1 of 20 runs, on an overloaded machine; that is not traced.

## Issue 41: open

| | a8ae903b | Must | target | Figure |
| --- | --- | --- | --- | --- |
| Outside native viewers on one core | 250 | 750 | 1,200 | Met: 1,000 with 99.97% of frames. 1,200 are served only after 12 s |
| Browsers over TLS, Gbit per CPU-second | 0.17 | 2.5 | above Nchan | Met: 2.8 to 3.1 on a gateway. An edge's core has 5.5 to 6.1, and Nchan 5.1 to 5.4 |
| Served when 2,250 arrive | none | 675 | | Met for native viewers: 1,023 to 1,101 after 5 s, with layer 0; the rest read `cpu_full`. **750 browsers wait up to 11 s, and read `timeout` or `no_frames`** |
| Gap after a kill at 750, p99 | no frames | 500 ms | 250 ms | Met: 380 to 438 ms |
| Takeovers caused by overload | up to 150 | 0 | | Met: 0, against 36 to 115 in a squeeze. A cgroup's CPU quota may still cause one |
| 32 sites on two thirds of their CPU time | 0.21 | 0.5, 0.9 | 0.75 | 0.72, 0.81 and 0.68 on 59% of their time, where a8ae903b had 0.06. **The coverage was 0.91, 0.95 and 0.89** |
| A 1.2 Mbps browser with sound | empty | steady, 98% | | Met: every instant has three studios, and 100% of the audio arrives |
| Full-rate efficiency | 10.8 | 10.8 | | Met: 12.9 to 15.0, against 12.5 to 14.2 for a8ae903b in the same runs. The relay has 12.6, and Zenoh 7.6 |

Not built: a gateway's native viewers do not use `core/last_hop`, which takes only complete frames. The failure detector covers siblings,
links, sites and viewers; privacy, tracks, cameras and edges keep their timeouts. 256 sites were not run. The speed changes gain 25%
together, and were not timed separately.

## Issue 42: open

| | Must | target | Figure |
| --- | --- | --- | --- |
| Browsers of 3 Mbps on 8 cores | 5,000 | 10,000 | Met: 12,500, in windows of 10 s |
| Browsers of 12 Mbps | 1,500 | 3,000 | Met: 3,000, in windows of 5 s |
| Speed-up from 1 to 8 cores | 6 | 7.5 | Met: 6.7 |
| First instant in the join burst, p95 | 1 s | 500 ms | Met: 181 to 215 ms |
| No gap over 500 ms in a mass switch | 98% | 99.5% | Met: 100% of 5,000 |
| Gap after an edge is killed or paused, p99 | 1 s | 500 ms | Met: 241 to 319 ms after a kill, and 513 to 517 ms after a pause |
| Gap after an edge site or its parent is lost | 2 s | 1 s | Met: 645 to 702 ms, with 7,500 spectators |
| The studios' loss to 1,000 spectators | 1 point | | **Missed:** 2.3, 1.5, 1.6 and 0.4 on `studio_day` (s); not traced. At most 0.32 with 15 Mbps streams, but spectators below a studio then have a coverage of 0.05 |
| The final run | no violation | | **Failed:** at 3 Mbps it overloads 32 cores, with 97.5% of frames and 22 late recoveries or answers, 12 of which our checker missed. Two runs at 2.25 Mbps were clean. Its studios have no viewers or delays, and no non-author has run it |

[edge-failover.md](edge-failover.md) has the question that needs more machines. Wi-Fi and mobile lines were only modelled, and the unit
did not run under systemd. The edge's own TLS record writer gains 24% by itself. A ticket's session limit counts on each edge separately.

## Issue 43

| | Must | target | Figure |
| --- | --- | --- | --- |
| kB at equal quality | 2.4, 2.7, 11.5, 3.0 | | Met: 2.37, 2.60, 11.2, 2.86 |
| dB and mm at 1 Mbps | 41.5, 0.9; 42.8, 2.1; 33.5, 6.0 | | Met: 41.65, 0.83; 43.08, 2.06; 33.86, 5.97 |
| Extraction and encoding | 10 ms | 5 ms | Met: 4.1 to 5.3 ms |
| Decoding against the prototype | 0.7 | 0.4 | Natively 0.52 to 0.68. In Chromium the medians are 0.56 to 0.70, and the worst run 0.84 |
| Nine streams against the best one | higher | 2 dB | Met: 2.7 dB, on the recording that the renderer was tuned to |
| Calibration error | 10 mm | 5 mm | Met: at most 7.7 mm on the stage in 60 held-out rigs, and 5 mm in 54. The worst camera position is 12.2 mm off |

All six parts are built, and had an [independent test](check-capture-to-picture.md). Through real gateways the picture has 41.7 dB,
against 40.4 with `direct` and 33.6 with advised x264. The untuned footage is only five frames without a dancer, and the renderer
has none. The warning of a displaced room cannot tell a move from a drift of the depths, and names both.
A room without extraction takes four times as long to encode as in 0.4.0.

## Issue 44: open

The real-process figures are from [the comparison with the release](added-latency.md#against-the-release), on seeds 811 to 813. Its machine was
noisy, and **it establishes no gain**. With late wakeups, the new code may be worse.

| | Must | target | a8ae903b | Figure |
| --- | --- | --- | --- | --- |
| `dancer_day`, added latency p50 | 20 | 13 | 34 to 40 | **Missed:** 27 to 45. One quiet run had 17 |
| its p99 | 75 | 50 | 131 to 166 | **Missed:** 131 to 181; 113 in the quiet run. The crash's backlog probably causes most |
| its layer drops | 10 | 3 | 33 to 53 | **Missed:** 29 to 119; 11 in the quiet run |
| `ensemble_day`, quality | 0.98 | 0.99 | 0.964 to 0.995 | **Missed in two of three:** 0.872 to 0.994 |
| its layer drops | 60 | 20 | 111 to 229 | **Missed:** 89 to 524. `simulate --wakeup-delay-ms` reproduces part of the simulator's gap |
| `studio_day_scalable`, layer drops | 45 | 20 | 135 (s) | **Missed:** 88 (s), and 87 in one run |
| `studio_day`, added latency p50 | | 40 | | Not measured |
| `studio_day`, worst viewer | | 0.55 | | Missed: 0.34 (s) |
| `studio_day`, quality | -1 point | +3 | | +0.2 and -0.5 (s), for the latency changes alone |
| `gateway_crash`, longest blank | 500 | 350 | 604 to 709 | **Missed in one of three:** 472, 788, 407. The roofline is 427 |
| its switch p99 | 500 | 400 | 535 to 783 | **Missed:** 528 to 770 |
| `flash_crowd`, worst viewer | 0.15 | 0.3 | 0 (s) | **Missed:** 0 to 0.02 (s). The downlinks allow 0.21 to 0.40 |
| its switch p99 | 2 s | 1 s | 4.1 to 8.4 s (s) | **Missed:** 2.3, 2.0 and 7.3 s (s). [The rules](tail-viewers.md) cost 2 to 3 points on full lines |
| Recovery with large key frames | | 1 s | | Missed: 0.71 to 1.88 s, unchanged |
| Frames lost in a graceful stop | | none of layer 0 | | Met for layered streams in 48 stops (s). Unlayered ones lost 10 frames in 12 real stops |
| Independent playout for each site | 71, 91, 232 | | 232 | Met: 70, 91 and 232 ms |

The ranking of only visible dancers has only unit tests. Not built: forwarding by a standby, one recovery rule for capacity, one mechanism
for both kinds of layer, and the list of viewers that no path can serve.

## Issue 45

All four tools work on three sites with delays, across a gateway's crash, and from the unpacked package. A non-author ran
[a whole rehearsal](check-rehearsal.md) from the manual, and no step stopped it. Its later fixes ran only from the build tree.

| | Must | Figure |
| --- | --- | --- |
| A take has full quality | | 16.5 of 16.7 kB a frame behind a full uplink, against 7.3. **Streams of one layer still follow the advice**, and `merge` says so |
| A seek in a take of one hour | 1 s | Met: medians of 257 to 310 ms, and 438 at worst |
| Music at one space time | 5 ms and the clocks' errors | Met: -2.5 to 3.8 ms, on a null sink. Earlier and overloaded runs had -8.5 and 6.4 |
| The director's voice | | 123 to 133 ms over links of 20 and 60 ms. Echo cancellation removed 65 dB on a digital loop |
| OSC | | All 1,200 cues arrived, and timed ones within 1.7 ms |

A take's parts are copied by hand. Only the page holds dancers to the beat. Guests and spectators can receive the director's voice and
pointer. A director who closes her page makes a running take incomplete.

## Issue 46

Not started. Most figures of docs/performance.md are still those of earlier commits.
