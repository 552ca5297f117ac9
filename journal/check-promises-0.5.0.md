# Independent check of the promises of 0.5.0

A non-author (a model) listed what the brief and the manual promise, recorded what clients sent and received while processes
failed, and checked the records. The figures are from **696f4f36**, unless a row says otherwise.

**No run broke one of the four promises, leaked off-air data, admitted an invalid ticket, or lost a reliable message.** What failed is
availability, in the rows marked in bold.

## Method

- **Random schedules.** 24 runs of 75 s with fresh seeds, on real processes in network namespaces with emulated lines. The harness of
  0.4.0's check was extended with the first `air on`, edges, tickets, reliable cues and takes. It is not in the repository. Clients use the C API or the
  TypeScript package, and each process has its own clock.
- **Faults.** Gateways had 93 kills, 70 stops and 111 pauses, and restarted 67 times with an empty disk and 35 times with an old one. Edges had 46 such faults,
  and publishers, recorders and viewers 75. There were 936 one-way cuts, 10 restarts of a whole site, 11 CPU shortages, 16 clock changes and 116 air
  commands. None of 1,718 processes crashed.
- **The [audit](../docs/testing.md#black-box-audit)** ran once at full rate, with seed 2. It now has edges and reliable subscriptions.
- **The checks can fail.** The harness detected 62 of 62 faults that were planted in records. The
  audit's unit test plants its own. With valid tickets, the test of invalid ones reports all ten.
- Three of the new checks were widened after an early failure. A take's first 3 s may lack upper layers, and a shared ticket's sessions may overlap, as the
  manual states. An edge without CPU time may apply a revocation late, which was 3.8 s once.
- The machine was shared, and stalled for up to 74 ms. The limit of 500 ms is waived across a stall of over 20 ms. The deadline and the window never are.

## Results

Counts are violations / checks.

| Promise | In studios | Behind edges |
| --- | --- | --- |
| 1. Frames are identical, in order, decodable and in time | 0 / 1,216,831 | 0 / 171,883 |
| 2. A higher rank is present or refused | 0 / 443,985 instants | 0 / 53,671 |
| 3. A view takes effect or is refused within 500 ms, and never reverts | 0 / 4,719 | 0 / 125 |
| 4. An instant lies within its window and its claimed spread | 0 / 443,985 | 0 / 53,671 |
| Complete instants resume within 1 s of a gateway's or an edge's fault | 0 / 611 | 0 / 53 |
| **Each stream resumes within 1.5 s** | 8 / 1,494, without a time source or at 60 fps with references of 10 ms | 1 / 227: the origin's missing layer, below |
| **A stream beside healthy servers has no gap over 1.1 s** | 3 gaps of up to 2.5 s, at viewers outside a studio | 1 of 9.8 s: the same layer |
| **A refused stream returns** | 219 refusals of 2 to 35 s as `clock_error` or `keyframe`, all in the three runs without a time source at some site, or at 60 fps. The manual states both | 1: the same layer |
| A refusal has a cause; a lasting one is true | 0 / 44,827; 0 / 887 | 0 / 3,179; 0 / 176 |
| A stop takes 2 s and loses no frame; an edge drains in 10 s | 0 / 70 and 0 / 268 | 0 / 12 |
| Nothing leaves a studio after `air off`, or after the whole site restarts | 0 / 108,910 | 0 / 22,940 |
| Nothing leaves it before the first `air on` | 0 / 1,427,644 | 0 / 242,935 |
| The cause is `off_air`; the tally is true; a command ends in 2 s | 0 / 662; 0 / 870; 0 / 126 | 0 / 192 |
| Live messages are identical, in order, in time, and truly dated | 0 / 694,732 | 0 / 53,768 |
| **They survive a crash, a stop or a link's failure** | 0 / 400 | 4 / 36: one drain lost two messages of each track |
| **A live track has no gap over 2 s** | 33, all on uplinks of 3 to 12 Mbps, where tracks are refused for `bandwidth` | 9, on such uplinks |
| Reliable messages arrive once, in order and identical, are marked if late, and have no `lost` gap | 0 / 143,653 | 0 / 40,050 |
| Each later message is delivered or in a gap; a `withheld` one was off the air | 0 / 190,368 with the edges; 0 / 7,406 | 0 / 2,062 |
| A ticket's sites, expiry and revocation hold across failovers | | 0 / 23,072; 0 / 9; 0 / 9 |
| A take's items are identical, in order, dated within 10 ms, and not off the air | 0 / 113,138 | |
| **Each published item is in the take or in a listed gap** | 13 of 14 takes. In the other, all recorders that knew of it crashed within 3 s. It ended there, and `stop` and `merge` reported a failure | |
| An independent instant holds one site; traffic fits `uplink_limit_mbps`; key-frame requests are limited | 0 / 42,063; 0 / 296; 0 / 21,370 | |

**The audit exited with 1.** Graceful stops on its full uplinks cost 15 frames of ranks 1 and 2, which is a [known issue](../docs/known-issues.md).
Nothing else failed in 178,116 frames, 6,114 instants of spectators and 167,318 reliable messages. A run with seed 1 on 35d0de61 had no violation.

Twelve of the older harness's 13 directed checks pass. They cover a stream that trails by 150 ms, mixed rates, rigs, phases, references,
takeover times and the outside viewers' share. The other expects `air on` to end when all gateways restart, but the publishers now keep it.
Ten kinds of invalid ticket got nothing. Four sessions that shared one ticket got one stream on each of two edges. On the last
edge they took turns, and got 1.6 streams together in a window of 8 s, since the manual allows an overlap of 4 s.

## Finds

About 90 earlier runs, from b136e32a on, found these. None of their 5 million frames broke one of the four promises. In runs that
overloaded their cores, viewers also had gaps of seconds with `cpu_full`, `last_hop_full` or `uplink_full`, and recoveries took over 1 s.

| Find | Reproduction | State |
| --- | --- | --- |
| A reliable subscription skipped its first messages without a gap, if a pause or a queue delayed its start request | 5 to 22 messages at 200 a second, with a pause of 0.2 to 0.3 s; 1 without a fault | Fixed: none in the same case |
| SIGTERM took 2.1 s while an HTTP request waited for the gateway's thread. This was the unexplained report of 0.4.0's check | Three pending `air off` commands beside a dead sibling | Fixed: 0.7 s |
| `take start` returned up to 1.5 s before a camera's inter-coded upper layers were recorded | 2 takes | Fixed: it waits for them |
| After a recorder restarts, `take merge` ends the gap when the next part joins. Up to 0.4 s of later items were absent and unlisted. The take is still reported as incomplete | Kill the recorder of an inter-coded camera; 1 of 2 directed runs | Fixed: none in 3 directed runs |
| The origin loses its parent for one stream's top layer for 5 to 13 s, on idle uplinks. Spectators read `no_frames` | 6 of about 55 runs with edges; 6 directed takeovers did not show it | Open, and a known issue |
| A take dated one track message 22 ms early, and stated an error of 1.5 ms | Once, 0.4 s after a standby had restarted | Open, not traced |
| Two moves of the ticks in succession made an interval of 1.8 periods | Once, at a gateway's start | The manual now states 2 |

## The promises that 0.4.0 weakened

"Runs" are the random schedules, and a name in code is a test that was run.

| Promise of 0.3.0 | Restored | Evidence |
| --- | --- | --- |
| Promises 1 and 4 on asymmetric routes | **Yes**, for any asymmetry | No late frame or wide instant in runs with 19 ms of asymmetry, route changes and no time source |
| A one-way route change keeps all streams | With time references | `RestartDuringDetourTest` passes for all streams only with them. Without, viewers get one distant site, which is less than in 0.4.0 |
| A poor reference breaks no promise | No | It holds for a coarse or missing one, and in runs with clock steps. A reference that is wrong from the start goes unnoticed |
| The window is 33 ms less both errors | In part | References of 16 ms deliver three sites in full. The cameras' delays to their gateways still count |
| Scope `site` gets every studio | No | Known issue, without references |
| A clock step is held over | No | The error may cover both times, by the manual |
| A reason changes at most every 5 s | Withdrawn | A new observation replaces the old one at once |
| A refused stream returns with its first deliverable frame | No | At 60 fps with references of 10 ms, lower ranks stayed refused for up to 13 s. The same schedule has 96 such refusals on 0.4.0 |
| All traffic fits `uplink_limit_mbps` | **Yes** | `two_active_gateways_exceed_limit`, and runs with cuts between siblings |
| Each viewer has its own queue | In part | Outside viewers share a queue below 64 viewers. A lossy one cost another site none of 450 frames |
| Estimates follow shapers and policers | No | Known issues; not run |
| A standby that reaches more sites takes over in 0.5 s | No | The manual still states 2 to 8 s for some cuts |
| `air off` has one exception | In part | `revoked_gateway_confirms_air_off` and `encoder_lookahead_leaks_after_air_on` pass. A replaced gateway that still runs remains |
| `off` survives old and empty disks | **Yes**, by default | `disk_image_forgets_air_off`, `isolated_old_disk_forgets_air_off`, and runs that restart a whole site. Not with `starts_off_air = false` |
| `If-Match` suffices | No | A client must still compare `Last-Off-Age-Ms` |
| `off` succeeds with a gateway down | No, by design | It exits with 1 |
| Tracks survive a crash | For reliable subscriptions | See the results. Live ones can lose messages |
| Intra refresh is an error | No | Only in H.264, by the manual |
| C# objects are finalized | No | They must be disposed, by the manual |
| `replay` loses no frame unnoticed | **Yes** | `distant_replay_delivers_nothing`, `replay_ignores_lost_session`. It may still repeat 0.6 s |
| A guest's access ends at `--expires` | **Yes** | By reading `AListedViewerWhoseCredentialHasExpiredKeepsItsExpiry`; not run |
| A revocation ends sessions everywhere | In part | `restored_space_issues_revoked_credential`, `camera_with_old_bundle_trusts_revoked_gateway`. A process that nobody reaches cannot know |

| Loosened test, in its form of 0.3.0 | Result | Now |
| --- | --- | --- |
| `AKeyFrameThatBarelyFitsTheDeadlineIsAdmitted` | Passes with its own seed, and with 7 of 8 seeds | Restored, beside the later assertions |
| `AChangeOfParentLosesNoFrame` | Passes with its own seed, and 3 of 7 seeds | Not restored: it only names which of two symmetric sites moves |
| `ARentedRelayCarriesInterCodedLayers` | Fails: its control, the auction alone, no longer scores below 0.8 | Unchanged |
| Two restarts during a detour, in `time_test.cpp` | Pass with references, and fail without | Unchanged |
| `DeliversAFrameWhoseCameraWokeUpTo8MsLate` | Fails with errors of 4 ms | Unchanged |
| `RefusesNoHealthyStream` | Not run: its successor expects the two refusals, because every stream needs an answer within 1 s | Unchanged |

## Tests that others changed

These verdicts rest on reading, except where [check-replaced-tests.md](check-replaced-tests.md) states a planted bug, which was not repeated.

| Change | Verdict |
| --- | --- |
| The six tests of lost assertions, ten promoted cases, and two playout tests with exact delays | Stricter |
| The checker evaluates a standing status in every span, instead of every 10 ms | The same rule |
| The checker accepts `off_air` if the camera recorded off-air frames | Looser, and right: the scenario does not hold the operator's commands |
| The limit of a spectator's `clock_error` includes the links to edges | Looser, and as the manual states. No test bounds it |
| The last `air on` of a lasting schedule avoids a gateway that is cut from its whole site | Looser for liveness only. No test bounds it |
| Four intermittent cases are deleted | They could not fail. Their fixes now have only unit or simulator tests |

## Not checked

- Real browsers, the page, and rendering. The TypeScript package ran in Node.js.
- More than 6 studios, 4 edges, or 80 viewers at a site; several machines; real networks; chronyd.
- `max_viewers`, edges more than two deep, the ticket installer, and the audience's cost to the studios.
- Outages of over 60 s for reliable subscriptions, and full or failing disks of recorders.
- Replaced gateways, guests, proxies and TLS itself. Only the audit revokes credentials, and has a guest.
- Music, OSC, the director, export, encoders' advice, capacity estimates behind shapers, the other SDKs, and the lab.
- The figures of latency and quality. Only the promised limits of 500 ms, 1 s and 2 s were checked.
