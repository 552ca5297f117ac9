# Status of the bug round

This describes the work on 0.6.0 since 2e04b4ef. Verdicts are model-labelled, and every tester was a model. No camera, sound card, GPU or
network card was tested as hardware, and no unit ran under systemd. The [known issues](../docs/known-issues.md) list what is open.

## Open, worst first

- **Leaks.** The rest of k3, and a restored disk image on a machine without a newer bundle.
- **Lost data.** A take is complete without a studio whose gateways were stopped gracefully; it cannot tell that from a studio that is closed. A take lacks a
  timed cue from over 2 s before it. Someone who stays in one place is learned as the room. `complete_time_us` passes a message whose delay jumps, and
  [no useful bound exists](bugs/bug-complete-time-passes-delayed-message.md). Messages are missed without a gap if a site loses all its disks, or a publisher never connects.
- **Caused by fixes,** and kept because the old bug was worse:
  - A refused browser reads `bandwidth` for 20 to 50 s after its edge has failed. It was 4 s, and C11 allows 2.
  - A downlink whose routes all lengthen refuses layers for up to 6 s, formerly 60.
  - FFmpeg refuses AIFF files that were written to a pipe, and PNG files with a damaged colour profile.
  - A wrong clock on the machine of `record` shifts replayed cues, and a restart of gateways can give a false gap of one message.
- **A refusal without a cause,** which the checker counts as a safety rule: seed 301391, and one of 30,000 joins.
- **A loop in a tree,** a safety rule: seed 77001091, also on a4418248. It is not traced, and has no expected failure.
- **Section 4** is open, apart from the rows below. 4b, 4c, 4d and 4g had no attempt.
- **Section 5:** the rollback to 0.4.0, k21, the rest of k22, two bridges with one destination, and parts of the manual (section 2 of the user trial).
- **Section 6:** k60 to k64, and the take tests' 30 runs in a row. [CI omits the sanitizers and fuzzers](ci-on-8-cores.md).
- **Tests that pass only by their trace.** Ten defects behind them are fixed. [Seven schedules and `RandomForest`](fragile-schedules.md) still flip with packet sizes, and so does
  `StaleLineEstimateTest`. Fresh schedules did not improve: 9 of 3,000 failed before, and 8 after.
- Rows of the known issues with "None" have no expected failure.

## Sections 4 and 5, and the rest of 1 and 2

| Family | State | The new testers' finds |
| --- | --- | --- |
| Rest of 1 and 2 | Fixed: a copied space file, silent loss after a long outage or a power cut, early gaps for earlier publishers, late polls, and a stalled track's takeover | Two, one of them a regression: fixed |
| What the speed work broke | The near tunnel is fixed, and longer routes mostly | Not tried |
| 4a | The top layer above a layer of the auction, the audience's unplanned layers, and the origin's standby are fixed. k33, k39, k41, k46 and k50 are open | One regression, of the standby: fixed. The planner was not tried |
| 5a dashboard | Fixed, except a relay's notice, `localhost`, a full or stalled edge, and two leads of k25 | The rollback to 0.5.0 broke: fixed |
| 5b places and colours | Fixed, except k21 and a part of k22 | Not tried, apart from the intrinsics |
| 5c files | Fixed: FFmpeg decodes all images and music | Several regressions, of which two are open |
| 5d links, tickets, HTTP | Fixed | Padded tickets were refused: fixed. Damaged links and path prefixes were not tried |
| 5e manual | `plan` and `doctor` are fixed, and four pages are corrected. The rollback is open | Not tried |
| 5f pages | Fixed, except the hidden foot of k57. The director's page and the dashboard were not tested behind TLS with delay | None in the viewer and take pages; the others were not tried |

Three new general testers found 19 bugs on a4418248:

| Tester | Finds | Fixed | Open, as expected failures |
| --- | --- | --- | --- |
| Core | 4, in reliable tracks | 4 | |
| Clients | 12, in the player, the bridge, takes and replay | 11. Their first fixes had eight regressions, of which one is open | Two bridges double a cue; that fix was undone |
| Operator | 3 | 2 | A take without a gracefully stopped studio |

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
| 3d [downlinks](downlink-headroom.md) | Traced and halved | One regression: open |
| The core's ten fixes | See above | One regression: open |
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
[the manual](../docs/public-show.md#overload).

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
| 2a reliable tracks | Fixed, with the remainder above | Three: fixed. A slower first message after hundreds of exits is open |
| 2b [backlogs](repair-backlog.md) | Fixed | Three, one of which failed a control: fixed |
| 2c [take state](take-state.md), 2d [verdict](take-verdict.md) | Fixed. Both have a seeded property test; the verdict's models no tracks | Nine, two of them regressions: seven fixed |
| 2e exports | Fixed | Two: fixed |
| 2f `capture`, 2g sound and cues | Fixed, except Trial 3, which only warns | Four, of which three are regressions: fixed |

The search `--tracks` failed 9 of 7,500 schedules on a2331990, for three causes, which are fixed. After that it failed 1 of 5,700 on several commits, with the early gap
above. 10,000 have not run on one commit. Many new tests were not run on the old code.

`Browser.take` and `Firefox.take` had three causes, each with a fix: false gaps at the start, a moving button, and a
[deadlock in Firefox](bugs/bug-firefox-deadlocks-on-output-latency.md). The 30 runs in a row beside a busy loop are not done. `Firefox.pages` timed out once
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
