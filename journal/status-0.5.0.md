# Status of 0.5.0

Issues 43, 45, 46 and 49 are resolved. Issues 40, 41, 42 and 44 each miss a Must. Verdicts are model-labelled, and (s) marks a simulated figure.
[changed-tests-0.5.0.md](changed-tests-0.5.0.md) lists every replaced test. No camera, sound card, GPU, headset or network interface was tested as
hardware, and no unit ran under systemd.

## Open wrong answers

- `air off` can exit with 0 if no reachable process remembers a publisher at a replaced gateway that still runs. [No design can see it](replaced-gateways.md).
  An isolated process cannot know of a revocation, nor a gateway of a pause that all its clients share.
- [Seven fault schedules](stated-bounds.md#what-remains) state a false cause or figure, for 22 ms to several seconds.
- With 6,000 browsers at one site, 520 to 1,300 statuses read `no_frames` instead of `cpu_full`, and 286 did in one run with 2,000.
- [One take](check-promises-0.5.0.md#finds) dated one message 22 ms early. It is not traced.

## Issue 40: open

All eight redesigns are merged.

| Must or target | Figure |
| --- | --- |
| Every W and L row is fixed | **Missed in part:** row 2's remainder and row 71, both above. Rows 22, 23 and 25 are fixed for recordings, 29 to 34 and 37 to 39 for reliable subscriptions, and 24, 53, 60, 67 and 69 by a true statement |
| Each with a test that fails on a8ae903b | **Missed in part:** [35 rows have one](tests-against-0.4.0.md), 11 need new interfaces, and 8 have none that is known to fail |
| 10,000 fresh schedules without a false reason or safety violation | **Missed:** seeds from 90000000 on b3b59d8d have no safety violation, 4 false reasons and 26 liveness failures. Each search has found new, unrelated causes |
| A non-author tried each redesign, and confirmed the replaced tests | Done (`check-*.md`). The lost assertions [have tests again](check-replaced-tests.md). [Three changes of the checker are looser](check-promises-0.5.0.md#tests-that-others-changed), and two of these have no bounding test |
| `studio_day` on the testbed, within one point | Met: 0.579, 0.738 and 0.788, against 0.584, 0.735 and 0.788, with no violation |
| 3,000 lines fewer | Missed: the redesigns added more than they replaced |
| The hang after `fork` | Reproduced and fixed |
| Audio lost in a crash on 170 ms links | Not reproduced |

Of [180 external scripts](external-scripts-0.5.0.md), 170 passed, 2 are known issues, 4 are obsolete and 4 need 0.2.0. They were not rerun on the final code.

## Issue 41: open

| | a8ae903b | Must | target | Figure |
| --- | --- | --- | --- | --- |
| Outside native viewers on one core | 250 | 750 | 1,200 | Met: 750 get all frames and layers on 0.82 to 0.88 cores, where a8ae903b delivers 3%. 1,000 got 99.97%. 1,200 get 70 to 97%, in layer 0 |
| Browsers over TLS, Gbit per CPU-second | 0.17 | 2.5 | above Nchan | Met: 2.8 to 3.1 on a gateway. An edge's core has 5.5 to 6.1, and Nchan 5.1 to 5.4, so it is not twice as fast |
| Served when three times the capacity arrive | none | 90%; the rest are told | | Met for 2,250 native viewers: 1,023 to 1,101, and the rest read `cpu_full`. Of 6,000 browsers, 1,812 to 1,872 are served, which is 91 to 94% of the capacity, but **700 to 860 have no answer after 13 s** |
| Gap after a kill at 750, p99 | no frames | 500 ms | 250 ms | Met: 380 to 438 ms |
| Takeovers caused by overload | up to 150 | 0 | | Met: 0. A cgroup's quota was tested only on virtual time |
| 32 sites on two thirds of their CPU time | 0.21 | 0.5, 0.9 | 0.75 | 0.56 to 0.71 on 56 to 65% of their time. **The coverage was 0.95, 0.89 and 0.93.** The loss is in the first second |
| A 1.2 Mbps browser with sound | empty | steady, 98% | | Met: every instant has three studios, and 100% of the audio arrives |
| Full-rate efficiency | 10.8 | 10.8 | | Met before the shorter turns: 12.9 to 15.0, against 12.5 to 14.2 for a8ae903b. **The relay benchmark has fallen** at fan-out 1, from 5.4 to 3.6, while its latency fell from 3.0 to 0.6 ms. At fan-out 4 it has 8.6 against 7.8, and was up to 10% lower on another machine. Zenoh was not rerun |
| 256 sites recover under the CPU model | | | yes | Not run |

Not built: a gateway's native viewers do not use `core/last_hop`, which takes only complete frames. The failure detector covers siblings,
links, sites and viewers; privacy, tracks, cameras and edges keep their timeouts. The speed changes gain 25% together, and were not timed separately.

## Issue 42: open

The figures are from loopback. Those in brackets are from [106 virtual machines](where-the-time-goes.md) with real delays, whose other tenants
took up to 60% of their time.

| | Must | target | Figure |
| --- | --- | --- | --- |
| Browsers of 3 Mbps on 8 cores | 5,000 | 10,000 | Met: 12,500, in windows of 10 s |
| Browsers of 12 Mbps | 1,500 | 3,000 | Met: 3,000, in windows of 5 s |
| Speed-up from 1 to 8 cores | 6 | 7.5 | Met: 6.7 |
| First instant in the join burst, p95 | 1 s | 500 ms | Met: 181 to 215 ms (465 to 652) |
| No gap over 500 ms in a mass switch | 98% | 99.5% | Met: 100% of 5,000 (**97.8**, 98.2 and 99.9%) |
| Gap after an edge is killed or paused, p99 | 1 s | 500 ms | Met: 241 to 319 ms after a kill, and 513 to 517 ms after a pause (565 to 736) |
| Gap after an edge site or its parent is lost | 2 s | 1 s | Met: 645 to 702 ms (1,107) |
| The studios' loss to 1,000 spectators | 1 point | | **Missed on one seed:** 0.7, 1.1 and -1.3 on `studio_day` (s), with a noise of about 0.7 in the mean. It was at most 0.32 with 15 Mbps streams before the last changes, but spectators below a studio then have a coverage of 0.05 |
| The final run | no violation | | **Missed:** three runs of 10,000 spectators delivered 96.7 to 98.7% of the frames, none late or damaged, and the studios' viewers had no violation. But 31 to 832 view changes were answered late, all in stalled processes. The lost edge had only 2.5% of the audience |

20,000 spectators got 91% of their frames. A browser keeps an edge that is slow but not silent, for up to 16 s. In 6 of about 55 runs, spectators lacked one
stream's top layer for 5 to 13 s beside an idle uplink; that is not traced. Wi-Fi and mobile lines were only modelled. A ticket's session limit
counts on each edge separately.

## Issue 43: resolved

The last column is from [six persons in dance poses](held-out-dancers.md), each seen by eight cameras, to which nothing was tuned.

| | Must | target | Figure | Held out |
| --- | --- | --- | --- | --- |
| kB at equal quality | 2.4, 2.7, 11.5, 3.0 | | Met: 2.37, 2.60, 11.2, 2.86 | 2.8 to 6.9, against 11.7 to 21.0 for a8ae903b with the same masks |
| dB and mm at 1 Mbps | 41.5, 0.9; 42.8, 2.1; 33.5, 6.0 | | Met: 41.65, 0.83; 43.08, 2.06; 33.86, 5.97 | Within 0.2 dB and 0.04 mm of the prototype |
| Extraction and encoding | 10 ms | 5 ms | Met: 4.1 to 5.3 ms | 6.1 to 7.8 ms, on an overloaded machine |
| Decoding against the prototype | 0.7 | 0.4 | Met: 0.60 to 0.64, and 0.54 to 0.66 in Chromium. [Serial decisions](payload-version-3.md#decoding-time) keep it from the target | 0.61 to 0.67, and 0.57 to 0.64 |
| Nine streams against the best one | higher | 2 dB | Met: 2.7 dB | 2.7 dB with seven, and higher in all 48 views |
| Calibration error | 10 mm | 5 mm | Met: at most 7.7 mm on the stage in 60 rendered rigs, and 5 mm in 54. The worst camera position is 12.2 mm off | The rigs were held out |

All six parts had an [independent test](check-capture-to-picture.md). Through real gateways the picture has 41.7 dB, against 40.4 with `direct` and
33.6 with advised x264. The held-out persons are single instants, so flicker on a moving dancer is not measured. A room without extraction takes four
times as long to encode as in 0.4.0.

## Issue 44: open

The real-process figures are from [three alternating pairs](release-0.5.0-measurements.md) on seeds 1201 to 1203. The host disturbed the first
run of the new code more than that of a8ae903b.

| | Must | target | a8ae903b | Figure |
| --- | --- | --- | --- | --- |
| `dancer_day`, added latency p50 | 20 | 13 | 31, 25, 28 | **Missed in one:** 27, 18, 19.6 |
| its p99 | 75 | 50 | 139, 152, 132 | **Missed:** 154, 120, 89 |
| its layer drops | 10 | 3 | 34, 23, 22 | **Missed in one:** 27, 7, 3 |
| `ensemble_day`, quality | 0.98 | 0.99 | 0.985, 0.992, 0.995 | **Missed in one:** 0.959, where the emulator fell behind; 0.994, 0.997 |
| its layer drops | 60 | 20 | 193, 130, 71 | **Missed in two:** 312, 71, 55 |
| `studio_day_scalable`, layer drops | 45 | 20 | 135 (s) | **Missed:** 86 in one run |
| `studio_day`, added latency p50 | | 40 | 66, 92, 107 | Missed: 67, 90, 98. Its uplinks are full |
| `studio_day`, worst viewer | | 0.55 | 0.31, 0.48, 0.40 | Missed: 0.32, 0.48, 0.41 |
| `studio_day`, quality | -1 point | +3 | | Met: -0.5, +0.3, 0. `studio_day_ntp` loses 1.1 to 1.6 (s), which is not traced |
| `gateway_crash`, longest blank | 500 | 350 | 456, 441, 447 | Met here without a gain: 475, 447, 468. Three runs on 8 cores had 486 to 537 |
| its switch p99 | 500 | 400 | 427, 637, 504 | **Missed in one:** 436, 483, 528 |
| `flash_crowd`, worst viewer | 0.15 | 0.3 | 0 (s) | **Missed:** 0 to 0.02 (s). 2 to 3% of the viewers are below 0.15; [full lines hold them there](tail-viewers.md#what-stands-in-the-way) |
| its switch p99 | 2 s | 1 s | 4.1 to 8.4 s (s) | **Missed:** 3.5 and 3.9 s (s) |
| Recovery with large key frames | | 1 s | | Missed: 0.71 to 1.88 s, unchanged |
| Frames lost in a graceful stop | | none of layer 0 | | Met for layered streams in 48 stops (s). Unlayered ones lost 10 frames in 12 real stops |
| Independent playout for each site | 71, 91, 232 | | 232 | Met: 70, 91 and 232 ms |

Each earlier change [was measured alone](added-latency.md#each-change-on-real-processes). Four of five gain, and the shorter turns cost up to 40% of a
gateway's CPU time. The wait for overtaken layers was within the noise, and stays. [The studios' table](where-the-time-goes-studios.md) shows what stands in the way of the
tail: the crash is only 43% of it, and most of the rest follows a studio's rates when they jump beyond its uplink.

The ranking of only visible dancers has only unit tests. Not built: forwarding by a standby, one recovery rule for capacity, one mechanism
for both kinds of layer, and the list of viewers that no path can serve.

## Issue 45: resolved

All four tools work [from the unpacked packages](check-release-0.5.0.md#the-packages-and-the-demo), on three sites with delays and across crashes of gateways. A non-author ran
[a whole rehearsal](check-rehearsal.md) from the manual, and no step stopped it. One later fix, of a gap's end, was checked only from the build tree.

| | Must | Figure |
| --- | --- | --- |
| A take has full quality | | 16.5 of 16.7 kB a frame behind a full uplink, against 7.3. **Streams of one layer still follow the advice**, and `merge` says so |
| A seek in a take of one hour | 1 s | Met: medians of 257 to 310 ms, and 438 at worst |
| Music at one space time | 5 ms and the clocks' errors | Met: -2.5 to 3.8 ms, on a null sink. Earlier and overloaded runs had -8.5 and 6.4 |
| The director's voice | | 123 to 133 ms over links of 20 and 60 ms. Echo cancellation removed 65 dB on a digital loop. Guests and spectators do not get it |
| OSC | | All 1,200 cues arrived, and timed ones within 1.7 ms |

A take's parts are copied by hand. Only the page holds dancers to the beat.

## Issue 46: resolved

| | Result |
| --- | --- |
| [The promises](check-promises-0.5.0.md), by a non-author on the final product code | No violation of the four promises in 1.39 million frames, no leak, no invalid ticket admitted and no reliable message lost. It found three bugs, which are fixed. The audit exits with 1 on one seed, for 15 frames lost in graceful stops |
| The 22 weakened promises | 5 are restored, 6 in part, 10 not, and 1 is withdrawn. One of the loosened tests is restored |
| [Against a8ae903b](release-0.5.0-measurements.md) | The figures are under issues 40, 41 and 44. **64 sites overload one machine** in both releases: a quality of 0.23 to 0.28, against 0.01 to 0.03 |
| [Stored files, examples and the upgrade](check-release-0.5.0.md) | Running spaces of 0.2.0 to 0.4.0 upgrade, and all 39 pairs of examples work. 0.1.0 was checked by its stored files. Of 90 old C# test cases, 13 expect the old version number or payload |
| A fresh clone, and the packages | `./run demo` and the unpacked packages work. **`.ci/run` on 4bb00585 failed one of 3,605 tests:** in `Firefox.take`, the click on "Play" timed out. That test passed five other runs of the same page, and the cause is not traced |
| Known issues: at most 25 rows, none a wrong answer or lost data | 25 rows, by merging. **Missed:** four are wrong answers, and live viewers and tracks can still lose data |
| Regression cases | 261 are selectable tests. 24 entries still pass either way, against 181; all are real-time cases of listed issues |
| The manual, the journal's index, Dashboard 9 | Done. The studios' figures come from one commit; those of edges, the codec and the rehearsal tools do not |
| Unused alternatives | The baseline policies are in `lab/baselines`. **The link's four variants remain** as seven conditions inside the default algorithms |
| Metaphors | Replaced in the names and comments of `src/core` |

## Issue 49: resolved

[The studios](where-the-time-goes-studios.md) and [the show on many machines](where-the-time-goes.md) each have their table. The median latency is 1.1 and 1.4 times its limit, a switch and
a recovery at the edges 1.2 times, and a spectator's join 3.7 times.
