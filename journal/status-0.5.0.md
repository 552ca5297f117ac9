# Status of 0.5.0

Verdicts are model-labelled. [changed-tests-0.5.0.md](changed-tests-0.5.0.md) lists every replaced test, and the external scripts
that need a setting. (s) marks a simulated figure. Real-process figures of audiences are from loopback on idle cores. No camera,
sound card, GPU, headset or network interface was tested as hardware.

## Issue 40: open

All eight redesigns are merged.

| Must or target | Figure |
| --- | --- |
| Every W and L row is fixed | **Missed in part.** Row 2: `air off` can exit with 0 if a publisher that the replacement never knew reaches only a replaced gateway. Row 7's second half is a raised limit. Row 53 has a residue. Row 71: see the next line. Rows 22, 23 and 25 are fixed for recordings, 29 to 34 and 37 to 39 for reliable subscriptions, and 24, 60, 67 and 69 by a true statement, as designed |
| Each with a test that fails on a8ae903b | **Missed in part.** Many new tests use new interfaces, and were not run there |
| 10,000 fresh schedules without a false reason or safety violation | **Missed.** Seeds 66000000 to 66009999 on e785dd7a: no safety violation, 6 false reasons (66000085, 66001919, 66001982, 66003294, 66005608, 66008882; not traced) and 22 liveness failures |
| A non-author tried each redesign | Done for clocks, pipes, privacy, recording, tracks, revocation, proxies and the uplink limit (`check-*.md`). For reasons, only the checker's rules were reviewed. The clocks' replaced tests were only read. The dashboard's fixes had no independent test |
| `studio_day` on the testbed, within one point | Met: 0.619, 0.629 and 0.630 against 0.631, 0.598 and 0.625, alternating on a busy machine, with no violation |
| 3,000 lines fewer | Missed |
| The hang after `fork` | Reproduced and fixed |
| Audio lost in a crash on 170 ms links | Not reproduced |

`search-faults --lasting` seed 16 fails `air.stuck`, which a8ae903b passes: with one gateway and the only camera dead for good,
`air on` is not confirmed. A replaced gateway that hears nobody keeps serving guests a camera that lists every gateway, unlike
in 0.4.0; `air off` then names that camera and exits with 3. The external bug scripts have not been rerun as a whole.

## Issue 41: open

| | a8ae903b | Must | target | Figure |
| --- | --- | --- | --- | --- |
| Outside native viewers on one core | 250 | 750 | 1,200 | Met: 750 with 99.95 to 100% of frames, 78 to 100% with both layers |
| Browsers over TLS, Gbit per CPU-second | 0.17 | 2.5 | above Nchan | Met: 2.8 to 3.1 on a gateway. An edge's core has 5.5 to 6.2, and Nchan 5.1 to 5.4 |
| Served when 2,250 arrive | none | 675 | | **Missed:** 207 after 5 s, 395 after 12 s, 769 after 19 s. Handshakes take 14 s, and some viewers read `timeout` or `no_frames` |
| Gap after a kill at 750, p99 | no frames | 500 ms | 250 ms | Met: 360 to 373 ms |
| Takeovers caused by overload | up to 150 | 0 | | **Missed:** none with native viewers, but one in three runs when 750 browsers join at once, and 2 in 8 squeezes (s) |
| 32 sites on two thirds of their CPU time | 0.21 | 0.5, 0.9 | 0.75 | 0.52 to 0.55 with a coverage of 0.94 to 0.96 (s). **No real squeeze was run**, and a gateway on shared cores may not notice its load |
| A 1.2 Mbps browser with sound | empty | steady, 98% | | Met: every instant has three studios, and 100% of the audio arrives |
| Full-rate efficiency | 10.8 | 10.8 | | 10.2 to 11.2. The comparison with Zenoh was not rerun |

Row 36 is fixed only in part: `browser_stays_blank_after_dip` failed in 3 of 7 runs, so it is again an intermittent expected
failure, as in 0.4.0. The probable cause is that a probe ends while Reno's window still grows.

Not built: the forwarding table and demand by differences for a gateway's native viewers, which also do not use `core/last_hop`
yet; one failure detector; degrading browsers behind one home line together. [large-audiences.md](large-audiences.md) and
[cpu-model.md](cpu-model.md) have the profiles. Next: move handshakes off the protocol thread, and count the run queue's delay as load.

## Issue 42: open

| | Must | target | Figure |
| --- | --- | --- | --- |
| Browsers of 3 Mbps on 8 cores | 5,000 | 10,000 | Met: 10,000, in windows of 5 s |
| Browsers of 12 Mbps | 1,500 | 3,000 | Met: 3,000 |
| Speed-up from 1 to 8 cores | 6 | 7.5 | 6.1 to 6.6, inferred from CPU time; one core's maximum was not searched |
| First instant in the join burst, p95 | 1 s | 500 ms | Met: 181 to 215 ms |
| No gap over 500 ms in a mass switch | 98% | 99.5% | Met: 100% of 5,000 |
| Gap after an edge is killed or paused, p99 | 1 s | 500 ms | **Missed:** 0.67 to 1.01 s with 6 edges, 1.10 to 1.51 s with 3. Handshakes get only spare CPU time |
| Gap after an edge site or its parent is lost | 2 s | 1 s | Under 1 s with 6 spectators (s). **Not measured at scale** |
| The studios' loss to 1,000 spectators | 1 point | | 0.1 to 0.8 on average and 1.2 at worst (s), **at a tenth of the rates**. At the full rates, 100 spectators cost nothing |

Not done: the final run with 8 studios and a power loss, Wi-Fi and real mobile lines, and the unit under systemd. With 1% loss over
real TCP no gap exceeded 500 ms, so no unreliable channel was built. A ticket's session limit counts on each edge separately. The
edge encrypts TLS 1.3 records with its own code ([websocket-write-path.md](websocket-write-path.md)), whose gain was not isolated.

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
has none. A real structured-light sensor's drift is reported as a bump, and a wrong depth unit publishes empty frames silently.
A room without extraction takes four times as long to encode as in 0.4.0.

## Issues 44, 45 and 46

Not started, except that `export` uses the index. Most figures of docs/performance.md are still those of earlier commits.
