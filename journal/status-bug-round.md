# Status of the bug round

This describes the work on 0.6.0 since 2e04b4ef. Verdicts are model-labelled, and every tester was a model. No camera, sound card, GPU or
network card was tested as hardware, and no unit ran under systemd. The [known issues](../docs/known-issues.md) list what is open.

## Open, worst first

- **Leaks.** The rest of k3, and a restored disk image on a machine without a newer bundle.
- **Lost data.**
  - Behind edges, a long outage costs reliable messages if the tracks' share is full. [Two attempts](bugs/bug-edge-catch-up-outgrows-logs.md) cost the studios.
  - A complete take can lack a cue from before its recorder started, or a director's voice while her page was disconnected. A late `load` cuts a piece's opening. These had no attempt.
  - `--learn-room` erases a person who lies down or leans on a wall. The attempt on the hidden foot failed.
  - `complete_time_us` passes a message whose delay jumps, and [no useful bound exists](bugs/bug-complete-time-passes-delayed-message.md). Messages are missed without a gap
    if a site loses all its disks, or a publisher crashes while it has no gateway.
- **Wrong answers.** Two bridges double a cue (one fix was undone). False or late gaps after a power cut or a long outage. Six stored false causes and reasons. A director is not told that a
  studio cannot hear her, and a page whose own edge is down hides why it is refused; these two had no attempt.
- **Caused by a fix,** and kept because the old bug was worse: a refused browser reads `bandwidth` for 20 to 50 s after its edge has failed. It was 4 s, and C11 allows 2.
- **Section 4** is mostly open, and section 6 in part; see the table.
- **Without an expected failure:** the gaps of a surviving edge's own spectators, intrinsics of an uncommon resolution, and seed 112000437 of `--tracks`. Some rows' tests cover only one of
  their triggers, and the search's fresh failures of liveness are not stored.
- **Tests.** [CI omits the sanitizers and fuzzers](ci-on-8-cores.md). [Seven schedules and `RandomForest`](fragile-schedules.md) flip with packet sizes, and so does `StaleLineEstimateTest`.

## Sections 4 to 6, and the rest of 1 and 2

| Family | State | The new testers' finds |
| --- | --- | --- |
| Rest of 1 and 2 | Fixed: a copied space file; silent loss after a long outage, a power cut or a publisher's close; a take without a stopped studio or an early cue; an upright person in `--learn-room` | Five, three of them regressions: fixed |
| What the speed work broke | The near tunnel, except while viewers join; longer routes | Joining viewers: open |
| 4a | Fixed: the top layer above a layer of the auction, the audience's unplanned layers, the origin's standby, and a loop in the reported tree. k33, k39, k41, k46, k50 and three shared schedules are open, without an attempt | One regression: fixed. 563 checks found no unplanned layer |
| 4b | Open. k34 is [traced, and its fix cost large spaces](bugs/bug-source-evicts-only-copy-of-tree.md). k38 had no attempt | |
| 4c | k35 is mostly fixed: a gap of 0.9 s after a dip instead of 3.6 (simulated, on the seeds that guided the fix). [Browsers keep their streams after a probe](bugs/bug-slow-browser-loses-streams-after-probe.md). k36, k37, k40 and k53 had no attempt | One regression: fixed. A downlink behind a large bucket: open |
| 4d | k32's large space is fixed: blanks of 0.5 to 1 s instead of 1.8 to 3.1 (simulated). [Three seeds are traced](bugs/bug-slow-recoveries-by-cause.md). k27, k28, k31, k43 and k52 had no attempt | None |
| 4e | [Five false causes](bugs/bug-causes-from-outdated-evidence.md) are fixed, and six are stored. Seed 301391 cannot be told from a shared pause | Not tried |
| 4f | Open. The attempts on k13 failed, and traced it to probes. k14 to k16 and k54 had none | |
| 4g | k42 is fixed. k44, k45, k48 and k49 had no attempt | One regression: fixed |
| 5a dashboard | Fixed, except two leads of k25 | The rollback to 0.5.0, and `off` behind a proxy: fixed |
| 5b places and colours | Fixed, except parts of k21 and k22 | None |
| 5c files | Fixed: FFmpeg decodes all images and music | Several regressions, and a kind of TIFF: fixed |
| 5d links, tickets, HTTP | Fixed | Padded tickets, and a site's token before a full stop: fixed |
| 5e manual | Fixed. [The rollback](../docs/rollback.md) needs further steps, so its two shared scripts pass only as copies that take them | A non-author followed four pages from a package, with TLS. One step failed, and is corrected |
| 5f pages | Fixed, except the hidden foot of k57. A tester tried the director's page and the dashboard behind TLS with delay, in both browsers; no test of the project does | Five: three fixed |
| 6 tests | k60 has a planted case. k61 is mostly restored. The rest of k62, k63 and k64 are open. Nobody has undone each of the 14 fixes to see a test fail | |

CI refused 1454b830 for two cases of slow browsers. [Their causes](bugs/bug-slow-browser-loses-streams-after-probe.md) were the product's, and one case
[had the wrong workload](bugs/bug-status-fills-slow-browser-line.md).

Five new testers found 20 bugs on 1454b830 and in the fixes since:

| Tester | Finds | Fixed | Open, as expected failures |
| --- | --- | --- | --- |
| Core | 5 | 2, one of them a silent loss of reliable messages | The edges' catch-up, a late gap after a power cut, and joining tunnel viewers |
| Clients | 6 | 5 | A director's unheard voice |
| Operator | 3 | 2 | A page's hidden refusal |
| Two, of the fixes | 6, four of them regressions | 5 | A downlink behind a large bucket |

The core's tester recorded 24 runs with 1,744 faults, on 1454b830 and 03515810. It found no violation of the four promises in 518,205 frames. The machine was too busy for most
checks of recovery times.

Searches on 330d84b0:

| Search | Failed | Rules |
| --- | --- | --- |
| 10,000 from seed 111000001 | 16 | No safety rule. 1 false reason, 4 slow recoveries, 1 lasting refusal, 10 low qualities |
| `--tracks`, 10,000 from seed 112000001 | 1 | `reliable.start`, a safety rule: a message or gap from 7 s before the subscription, after a one-way cut of 73 s. 1454b830 fails it too |

On 4c389127, whose C++ source is the final one, the steps `address`, `thread` and `fuzz` found no error. `address` failed only for a planted bug's patch, which has since been moved, and it skipped
the tests of chrony. These ran on b9b80ae6, whose product is the final one:

| Check | Result |
| --- | --- |
| The core tester's record check, four seeds on idle cores | 419 faults and 230,414 frames, without a violation. It detected all planted violations. It has no browsers, tickets, revocations or full lines |
| 10,000 schedules from seed 113000001 | 15 fail: no safety rule, 2 false reasons, 1 lasting refusal and 12 low qualities |
| The shared scripts and their controls, one run each | Sections 1 (27), 2 (54), 3 (12) and 4 (3) pass, and 22 of section 5's 25. The other three need 0.4.0, and ran only on 1454b830: `doctor`'s passes, and the rollbacks pass only with the manual's steps |
| The load cases, `./run package` and `./run demo` | Pass |

Three alternating pairs on 32 cores, in the order of the runs. No run violated a promise. The host withheld 17 s of CPU time in the last run, which delivered only 92% of the upper layers.
The edge's median is 16% lower. Eight further pairs of the edge alone, on c7f88a31, gave a median of 5.55 (4.72 to 5.98) against 5.63 (4.24 to 6.13), so that was noise.

| | 2e04b4ef | 45fa20bf |
| --- | --- | --- |
| `studio_day`, quality | 0.643, 0.644, 0.639 | 0.640, 0.644, 0.642 |
| `gateway_crash`, longest blank, ms | 365, 463, 371 | 370, 388, 440 |
| 1,250 browsers on one core, Gbit per CPU-second | 6.22, 5.51, 6.59 | 5.24, 5.76, 4.47 |
| all processes, CPU-seconds | 558, 581, 547 | 580, 578, 592 |

Other costs: every take is incomplete while a listed studio is closed. Closing a publisher without a gateway takes 3 s, and then fails. A slow decoder gets fewer frames of its lower ranks.
A browser whose delay swings by 100 ms loses up to 4 points of its top rank (modelled). Behind a large token bucket that stays slow, streams are granted in vain 2.7 times as often.

## Up to 1454b830

Three new general testers found 19 bugs on a4418248:

| Tester | Finds | Fixed | Open, as expected failures |
| --- | --- | --- | --- |
| Core | 4, in reliable tracks | 4 | |
| Clients | 12, in the player, the bridge, takes and replay | 11. Their first fixes had eight regressions | Two bridges double a cue; that fix was undone |
| Operator | 3 | 3 | |

The core's tester recorded 16 runs with 595 faults on a4418248, with edges, chronyd and skew. It found no violation of the four promises in 182,724 frames. Another
tester repeated one run on 4b0d1a01: 43 faults and 16,320 frames, without a violation. One of three runs on 744f9408 had 8 gaps of frames and 3 of tracks, beside 99
stalls of the machine; the one gap that was traced had the cause `cpu_full`.

Searches on bcf828ed:

| Search | Failed | Rules |
| --- | --- | --- |
| 10,000 from seed 77000001 | 24 | 1 loop (safety), 3 false reasons, 3 slow recoveries, 16 low qualities, 1 useless layer |
| `--tracks`, 10,000 from seed 78000001 | 3 | 2 false gaps of one message, which the fix of the power cut causes. In 78002732, the checker takes a true gap for the placeholder |
| `--lasting`, seeds 1 to 200, shortly before that commit | 2 | Stored as expected failures. CI runs 14 to 113 |

Three alternating pairs on 32 cores, in the order of the runs. No run violated a promise. All processes together took 3.9% more CPU time, which is not traced.

| | 2e04b4ef | db768dc8 |
| --- | --- | --- |
| `studio_day`, quality | 0.639, 0.642, 0.636 | 0.641, 0.645, 0.642 |
| its gateways' cores | 3.00, 3.12, 3.27 | 3.35, 3.30, 3.28 |
| `gateway_crash`, longest blank, ms | 404, 381, 390 | 375, 394, 380 |
| 1,250 browsers on one core, Gbit per CPU-second | 5.29, 4.84, 5.40 | 5.99, 5.20, 5.35 |

Other costs: the package depends on libavformat, also on gateways. Images decode 1.2 to 1.8 times slower (single runs on a busy machine). Closing a publisher can block for 3 s,
a take can begin 2 s before its command, and a deliberate return to earlier access needs `--restore-access`.

## Section 3, and speed

The 12 scripts of section 3 pass on 0e45a7ba, and so do their controls (one run each, 8 cores for each case).

| Family | State | The new testers' finds |
| --- | --- | --- |
| 3a [admission](edge-admission.md) | Fixed. Open: a line that is slower than `uplink_mbps`, and up to 11% of native viewers' layer 0 | Four regressions: fixed |
| 3b [other work](handshake-scheduling.md) | Fixed, with Review 3, 5, 8 and 9, and k26 for 1,000 browsers. k29 is untouched, and the access check still visits every session | None; the order between addresses was not tried |
| 3c [retries](browser-retries.md) | Fixed, with the three one-way cuts. k30 is improved | Browsers on a stalled machine changed edges; its fix has only a unit test |
| 3d [downlinks](downlink-headroom.md) | Traced and halved | One regression: fixed later |
| The core's ten fixes | See above | One regression: fixed later |
| Remaining leaks and lost data | `air off --camera`, older space files, forgotten publishers, and cut music files are fixed | Ten, most of them regressions: fixed, without a further tester |

| Target | Result | What stands in the way |
| --- | --- | --- |
| 15,000 on 4 cores: 90% steady, told within 2 s, `/healthz` in 100 ms | Met, if the capacity is the manual's 1,875 a core. It was not measured anew | |
| 6,000 on two edges, one loses power: no gap over 500 ms, others within 1 s | The others: met. The survivor's own: met at p99, but the worst had 7 to 8 s | Not traced. The survivor may end a few of its own |
| 7,000 join 8 cores within 1 s: p95 of 1 s | Met, and all 10,000 are served | |
| 1,000 browsers join one gateway: 2 s | Met on one busy core: 0.4 to 0.6 s at p95 | |
| 10,000 on many machines: 99.5%, no late answer | In one run of three; 99.06 to 99.94% | [Stalled machines of spectators](where-the-time-goes.md#the-question-for-060) |
| `full_downlinks`: 1.5 points, 30 drops | Missed: 3.6 and 38, from 7.6 and 71 (simulated) | [First key frames, and rate steps](downlink-headroom.md) |
| `dancer_day`: 65 ms | Missed: 104 to 110 | [Detours](latency-tail.md) |
| `gateway_crash`: under 500 ms | Met in three real runs. Missed in 2 of 12 simulated seeds, by up to 72 ms | [A straggler before a join](latency-tail.md) |
| `ensemble_day` at 1 ms: 0.98, 100 drops | 0.986 or more, as before. 69 to 114 drops, so missed on two of four seeds (simulated) | [Parity on full uplinks](latency-tail.md) |
| `studio_day`: 22 points | Missed. Two designs gained nothing | [Key frames](key-frame-trees.md) |

The tables of where the time goes are for [the audience](where-the-time-goes.md#the-table-for-060), [`studio_day`](where-the-time-goes-studio-day.md) and [`dancer_day`](where-the-time-goes-studios.md).

Three alternating pairs of `bench/audience/run_audience.py` on 32 idle cores, in the order of the runs. No run violated a promise. The commands are in
[the manual](../docs/benchmarks.md#overload).

| | 2e04b4ef | 0e45a7ba |
| --- | --- | --- |
| 15,000 on 4 cores: with 95% of the frames | 3,595, 4,071, 2,623 | 7,773, 8,090, 7,449 |
| longest wait for a picture or a reason | Not recorded; joins took up to 21 s | 394, 689, 410 ms |
| slowest `/healthz` | Over 5 s in each | 46, 46, 66 ms |
| share of the frames with both layers | 5 to 6% | 0.2 to 0.3% |
| 6,000 and a power loss: without a gap over 500 ms | 4,027, 1,239, 1,603 | 4,666, 4,990, 4,613 |
| with 95% of the frames | 4,942, 2,359, 3,332 | 4,765, 5,088, 4,951 |
| the displaced, served or refused: the last, ms | Not recorded | 667, 652, 707 |
| the survivor's own, longest gap: p99; max, ms | Not recorded | 445; 7,290, 375; 8,022, 400; 8,007 |
| connections | 21,858, 27,241, 26,874 | 21,555, 21,275, 21,693 |
| 7,000 of 10,000 join in 1 s: first instant p95, ms | 2,268, 2,221, 2,240 | 955, 881, 926 |
| with 95% of the frames | 9,919, 9,972, 10,000 | 10,000 in each |
| Gbit per CPU-second | 4.7, 4.5, 4.5 | 4.4, 4.6, 4.7 |

Three alternating pairs on `viewcast testbed`, on 32 otherwise idle cores, in the order of the runs. No run violated a promise. The host withheld much CPU time in the
release's third run, and the emulator fell behind in its `gateway_crash` and `dancer_day`.

| | 2e04b4ef | 3674ea04 |
| --- | --- | --- |
| `studio_day`, quality | 0.641, 0.642, 0.638 | 0.647, 0.646, 0.644 |
| its added latency p50; p99, ms | 66 to 67; 194 to 198 | 67; 194 to 197 |
| `full_downlinks`, quality | 0.830, 0.866, 0.859 | 0.874, 0.883, 0.869 |
| its layer drops a minute | 73, 63, 74 | 47, 42, 48 |
| `dancer_day`, added latency p99, ms | 106, 117, 117 | 104, 110, 105 |
| its layer drops a minute | 47, 50, 45 | 30, 31, 31 |
| `gateway_crash`, longest blank, ms | 354, 416, 730 | 484, 387, 392 |

## Sections 1 and 2

All 27 scripts of section 1 and all 54 of section 2 pass on d7c4a10a, and so do their controls (one run each). A new tester tried each family.

| Family | State | The new tester's finds |
| --- | --- | --- |
| 1a [derived data](derived-data.md) | Fixed, except part of k3. One case runs every publisher through cuts and pauses | A take command that waited across `air on`: fixed |
| 1b [guarding state](guarding-state.md) | Fixed. The fault search checks both kinds of overtaking | None; revocation was tried only by its script |
| 1c [reloads](reload-confirmation.md) | Fixed, except the rest of k8. The gateway's test of each key omits five | One leak, and six finds of the operator's tester, two of them regressions: fixed |
| 1d removed machines | Fixed. `bundle` names the right credential, and the operator revokes it | Two leaks: fixed |
| 1e `air off` | Fixed, with k1 as decided and k9 | Three: two fixed; a replaced certificate needs a reload first |
| 1f watchers | Fixed | None; only read, and tried by its scripts |
| 1g tickets | Fixed; k7 was already | None |
| 2a reliable tracks | Fixed, with the remainder above | Three: fixed. So is a slower first message after hundreds of exits |
| 2b [backlogs](repair-backlog.md) | Fixed | Three, one of which failed a control: fixed |
| 2c [take state](take-state.md), 2d [verdict](take-verdict.md) | Fixed. Both have a seeded property test; the verdict's models no tracks | Nine, two of them regressions: seven fixed |
| 2e exports | Fixed | Two: fixed |
| 2f `capture`, 2g sound and cues | Fixed, with Trial 3 for upright persons | Four, of which three are regressions: fixed |

The search `--tracks` failed 9 of 7,500 schedules on a2331990, for three causes, which are fixed. After that it failed 1 of 5,700 on several commits, with the early gap
above. 10,000 have not run on one commit. Many new tests were not run on the old code.

`Browser.take` and `Firefox.take` had three causes, each with a fix: false gaps at the start, a moving button, and a
[deadlock in Firefox](bugs/bug-firefox-deadlocks-on-output-latency.md). On 330d84b0, each passed 30 runs in a row beside a busy loop, on four cores. `Firefox.pages` timed out once
at a load of 70, which is not traced.

## New finds of the three general testers

These are of the first fixes.

| Tester | Finds | Fixed at once | Fixed later |
| --- | --- | --- | --- |
| Core | 8 | 6: reliable tracks, and three one-way cuts | An origin's standby that alone reaches the edges; late polls that leave a track `available` |
| Clients | 9 | 7: an edge's repairs, four of calibration, piece numbers, volume keys | A close view of 16 dancers; the C# receiver's frozen points |
| Operator | 9 | 9: installers, restores and lists of tickets | |

The core's tester recorded 23 runs with 472 faults on a8fceac1, and found no violation of the four promises in 938,367 frames. After the fixes of 1b and
2a, four runs with 123,000 track deliveries had no leak, loss or reordering. That check has not been repeated on the final code.

## Promises that changed

- **E11.** A replaced page stops, and a ticket has a budget of overlap. The lock of 30 s after each replacement is gone, so that **Watch here** works.
- **H3.** An edge's cache, like another site's gateway, resends on-air messages from before the last `air on`.
- **C11** does not hold for a refused browser whose edge fails; see above.
- **E13.** Adding an audience changes the gateway bundles of its origin, which may be a studio, by a comment that lists the edges.
- **E14.** A saturated edge ends its newest viewers after 3 to 4.5 s, of any age. It admits up to 80% of its CPU time, a limit that was 85% until a script failed.
- **N2.** A take is incomplete while a listed studio is shut down, which is stricter.
- **R7** allows one more frame period to stop, and `take stop` (N2) gives up after 80 s, with exit code 1.
- While only some of a rig's cameras are off the air, inside viewers too lack the dancers' positions from those.

## Costs of sections 1 and 2

The protocol is version 4, and refuses 0.5.0. The [changelog](../CHANGELOG.md) has the upgrade steps, and each bug's file its own costs. The largest: `--learn-room`
takes 9.5 s instead of 1.5, a recorder stops up to 1.5 s later, and an edge caches up to 64 MiB of tracks.

Three alternating pairs on 32 cores, in the order of the runs. The host withheld CPU time in the first pair, and less in the second. No run violated a promise.
The scenarios ran on `viewcast testbed`, and the edge is `bench/audience/run_audience.py` with 1,250 spectators on one core. The candidate includes the last work on 0.5.0.

| | 2e04b4ef | d7c4a10a |
| --- | --- | --- |
| `studio_day`, quality | 0.698, 0.701, 0.704 | 0.690, 0.707, 0.706 |
| its layer drops a minute | 20.8, 20.9, 20.4 | 23.4, 20.1, 21.1 |
| `gateway_crash`, quality | 0.863, 0.870, 0.869 | 0.869, 0.870, 0.869 |
| its longest blank, ms | 566, 466, 463 | 520, 433, 446 |
| One edge, Gbit per CPU-second | 3.7, 4.5, 6.2 | 4.1, 4.2, 6.3 |
| its share of frames | 1, 1, 1 | 1, 0.994, 1 |

No cost exceeds the noise. [changed-tests-0.6.0.md](changed-tests-0.6.0.md) has every changed test.
