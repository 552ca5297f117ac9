# Status of the bug round

This describes the work on 0.6.0 since 2e04b4ef. Verdicts are model-labelled, and every tester was a model. No camera, sound card, GPU or
network card was tested as hardware, and no unit ran under systemd. The [known issues](../docs/known-issues.md) list what is open.

## Open, worst first

- **Leaks.** k8 was not attempted: a restored disk image equals the original. A bundle from an older space file can restore wider settings. The rest
  of k3 remains. `air off --camera N` exits with 0 while the gateway knows no camera. None of these has a test.
- **Lost data.** An exited publisher's last messages are missed if all its gateways restart or 32 successors exit. `complete_time_us` passes a
  message whose delay jumps. A lone gateway's crash loses a confirmed page command. No fix of these was attempted. A wildcard recording misses an
  outage of up to 5.2 s. Someone who stays in one place is learned as the room.
- **Sections 3, 4 and 5** are not started, apart from the clock's step in two jumps. Their scripts are expected failures now, except the three that
  need a build of 0.4.0. The pages' finds without a script have no test.
- **Section 6** is open: a harness error still skips an intermittent case, k60 to k64 are untouched, and CI lacks the lasting and audience searches.
- **Seven tests pass only by their trace.** With about 20 more bytes in each gateway's start report, these failed: `AReducedUplinkLeavesNoDetour`,
  `AnIsolatedRigRejoinsWithoutDisturbingTheOthers`, `OnlyLowerRanksYieldToASlowerDownlink/0`, and the stored schedules
  `thin_relay_delays_its_heartbeats` (a false `no_frames`), 91003859, 91006214 and 93005886. Eight known failures passed instead. The report is as small
  as before again, since the handshake already identifies the process. The defects that they showed are not traced; 0dbfba50 shows them.

## Sections 1 and 2

All 27 scripts of section 1 and all 54 of section 2 pass on d7c4a10a, and so do their controls (one run each). A new tester tried each family.

| Family | State | The new tester's finds |
| --- | --- | --- |
| 1a [derived data](derived-data.md) | Fixed, except part of k3. One case runs every publisher through cuts and pauses | A take command that waited across `air on`: fixed |
| 1b [guarding state](guarding-state.md) | Fixed. The fault search checks both kinds of overtaking | None; revocation was tried only by its script |
| 1c [reloads](reload-confirmation.md) | Fixed, except k8. The gateway's test of each key omits five | One leak, and six finds of the operator's tester, two of them regressions: fixed |
| 1d removed machines | Fixed. `bundle` names the right credential, and the operator revokes it | Two leaks: fixed |
| 1e `air off` | Fixed, with k1 as decided and k9 | Three: two fixed; a replaced certificate needs a reload first |
| 1f watchers | Fixed | None; only read, and tried by its scripts |
| 1g tickets | Fixed; k7 was already | None |
| 2a reliable tracks | Fixed, with the remainder above | Three: fixed. A slower first message after hundreds of exits is open |
| 2b [backlogs](repair-backlog.md) | Fixed | Three, one of which failed a control: fixed |
| 2c [take state](take-state.md), 2d [verdict](take-verdict.md) | Fixed. Both have a seeded property test; the verdict's models no tracks | Nine, two of them regressions: seven fixed |
| 2e exports | Fixed | Two: fixed |
| 2f `capture`, 2g sound and cues | Fixed, except Trial 3, which only warns | Four, of which three are regressions: fixed |

The new search `--tracks` ran about 800 schedules on several commits, not the 10,000 that are required. One failed, and passes since 2b. Many new
tests were not run on the old code.

`Browser.take` and `Firefox.take` had three causes, each with a fix: false gaps at the start, a moving button, and a
[deadlock in Firefox](bugs/bug-firefox-deadlocks-on-output-latency.md). The 30 runs in a row beside a busy loop are not done. `Firefox.pages` timed out once
at a load of 70, which is not traced.

## New finds of the three general testers

| Tester | Finds | Fixed | Open, as expected failures |
| --- | --- | --- | --- |
| Core | 8 | 3, in reliable tracks | Three one-way cuts that blank spectators; an origin's standby that alone reaches the edges; late polls that leave a track `available` |
| Clients | 9 | 7: an edge's repairs, four of calibration, piece numbers, volume keys | A close view of 16 dancers; the C# receiver's frozen points |
| Operator | 9 | 9: installers, restores and lists of tickets | |

The core's tester recorded 23 runs with 472 faults on a8fceac1, and found no violation of the four promises in 938,367 frames. After the fixes of 1b and
2a, four runs with 123,000 track deliveries had no leak, loss or reordering. That check has not been repeated on the final code.

## Promises that changed

- **E11.** A replaced page stops, and a ticket has a budget of overlap. The lock of 30 s after each replacement is gone, so that **Watch here** works.
- **H3.** An edge's cache, like another site's gateway, resends on-air messages from before the last `air on`.
- **R7** allows one more frame period to stop, and `take stop` (N2) gives up after 80 s, with exit code 1.
- While only some of a rig's cameras are off the air, inside viewers too lack the dancers' positions from those.

## Costs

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
