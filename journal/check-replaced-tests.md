# Independent check of the remaining replaced tests, and of failover

A non-author compared the tests of [the authors' list](changed-tests-0.5.0.md) that no earlier check had confirmed, assertion by
assertion. The verdicts are model-labelled. They rest on reading alone, unless a row states a run.

## Loosened without a reason, and restored

| Lost assertion | Finding | Now |
| --- | --- | --- |
| `AStreamThatIsRankedWhenItsSiteReturnsWasExpectedSinceItLeftTheLayout` | **The behaviour was lost too.** A studio stopped while out of view, and returned 5 s later in view. `record --position` exited with 0, and 0.4.0 with 1 | The time without the camera is `unverified`. `record_by_pose_misses_returning_studio` failed before the fix, and passes after it and on 0.4.0 |
| The web bridge's order of sending, its count of dropped frames, and no frame before the browser's clock is known | The behaviour was intact | Four `StreamSenderTest`s. All four failed when a bug was planted for each |
| A restart that a track's message reveals, and that a site's short outages are not added | The behaviour was intact | Two `TrackCompletenessTest`s |
| The schedule `path_too_long_for_another_viewer` | A new schedule of the same name had overwritten it | Its author restored it |

Layer 0 of every stream precedes upper layers only when frames are paced. One unpaced message is in rank order, and the
browser gets it as a whole.

## Loosened, and not restored by this check

| Test | Verdict |
| --- | --- |
| `held_pipe_frame_misses_deadline` | **It no longer detects its bug.** The deleted hold took at most 40 ms, and the case has a margin of 100 ms. Its schedule loses no frame on 0.4.0 (one run), nor did the old one. The deleted `held_pipe_frame_misses_viewer_deadline` was the case of the open bug. `AFrameAfterASkippedExposureIsNotDelayed` permits no hold in the reader, and the old margin failed under load |
| The checker's `view_change.recovery` | It exempts a viewer that has never had an instant, and whose latest view is wholly refused at the fault. That was added after a failing seed, applies to all viewers, and has no test. It is narrow, and such a viewer has nothing to resume |
| An oversized event ends a browser's session | No design decision states this change. Events are now decoded instead of forwarded, and one of an unknown topic is ignored. The limit is the WebSocket's 16 KiB, which `WebSocketEndsWithACloseFrameThatGivesTheCause` tests |
| `ASiteWithoutPeersNeedsOnlyAListedCameraThatHasNeverConnected` | Looser than its predecessor, which was new in 0.5.0 and required a failure that an external script calls a bug. The gateway still needs a listed camera's answer, and every camera's if a second process may run. `docs/privacy.md` states the exemption |
| `OfflineCameraTest.RemainsExpectedWhenItsSiteLeavesTheLayout` | `StreamRecorder` keeps every required stream of a site that leaves. `record_by_pose_misses_stopped_studio` tests that only for a camera with frames |
| The stalled-disk test's wait for "granted" | Only a precondition is weaker |

## The new tests of those assertions

Another author then wrote these tests. Each passes, and failed with its planted bug (one run each). The tests in the last
column passed with the same bug.

| Lost assertion | Test | Planted bug | Missed by |
| --- | --- | --- | --- |
| A frame after a skipped exposure is not held | `pipe_frame_is_held_after_skipped_exposure`: 0.5 ms, and 33.5 ms with the bug | The reader holds such a frame for 33 ms | `held_pipe_frame_misses_deadline` |
| The bounds of the exemption from `view_change.recovery` | Two `ReplacedViewRecoveryTest`s | It applies after an instant too; it needs no refusal | Every other `*Recovery*` test of the checker |
| 0.4.0's event of 2,000 bytes ends a session | `LastHopSession.EndsOnAMalformedMessage*` has that input again. `WebSocketEndsWithACloseFrame*` sends 16 KiB + 1 instead of 64 KiB | Events are ignored; the limit is 32 KiB | Not run |
| `air off --camera` covers a camera that no file lists | `ContactTest.AConfirmedOffHidesAnUnlistedCamera*` and `AGatewayThatHasLostItsPeersNeedsAnUnlistedCamera*` | The command is confirmed but not applied; such a camera is never awaited | Every other `ContactTest` |
| An offline camera remains expected when its site leaves | `record_by_pose_forgets_offline_camera_of_stopped_studio` | Only a stream with frames remains required | `record_by_pose_misses_stopped_studio` |
| The recorder polls while the disk is stalled | The test stalls the disk for 3 s, and requires a later status and recorded frames | The recorder waits for a write once 1,000 bytes are queued | Its previous version |

Two assertions cannot return literally. The event of 2,000 bytes ends a session because it is malformed, and a well-formed one
may have up to 16 KiB. A site without peers still confirms an `off` for an unlisted camera, so the new test checks that this
confirmation is true.

## Loosened by a design decision

- Completeness follows sequence numbers, so silence is no loss. A stream or track that pauses without a lost number passes,
  unless `--max-silence-s` limits it. So does a named track that starts late at a reachable site, which the list omits.
- Two wildcard cases now give their gateway `space.sites`. Without that key, it cannot know of a site that has never connected.
- `scripted_viewer_test.ts` lost the test of the floor's reflection, which the new renderer does not have.

## As strict

- **Streams and tracks.** Each other assertion has a counterpart, mostly with a tolerance of 0 instead of 2 s. Those on a track's
  first and last cues, and on offline cameras, also have unchanged cases on real processes. The two `record_misses_*` cases
  and all `record_by_pose_*` cases passed (one run each).
- **Session loss.** Receipts replace the detector. Its two expected failures cannot occur with them.
  `distant_replay_delivers_nothing`, `replay_ignores_lost_session` and `replay_misses_short_outage` are unchanged, and
  passed. No unit test shows that a gateway withholds the receipt of a late frame; the first of these cases does.
- **`scripted_viewer_test.ts`.** Every other assertion is unchanged, and its mocks deliver the same events.
- **Stored schedules,** compared field by field with a script. The only change in 112 of them is `wall_clock_error_ms: null`, their
  former default. Each fixed known issue's seed is among the regressions, except that of the deleted 5 s rule.
- **All other tests that changed from 632cf11a to 931f1026.** The checker's timelines apply only to independent playout, and add a rule.
  `SuddenLongTurnsCauseNoTakeover` tests the purpose of the deleted heartbeats. A long label of a take is now truncated instead of
  refused, and its test states the length. The fault search and the audit did not change.
- Three cases lost their `intermittent` mark, and their authors report 20 or 24 passing runs. `browser_stays_blank_after_dip`
  ran four at a time, whereas its failures had been measured with six and eight.

## Failover on real processes

The failure detector has changed since 632cf11a. A standby still takes over, and does not forward for its sibling.

`gateway_crash` ran on the testbed at a rate scale of 0.02: 136 processes on three shared cores of a machine with a load of
about 85. Three variants replaced its faults. The external checker and the project's found **no violation and no untold
absence in any run**. Each variant also ran once at 189a30fa, with the same verdict.

| Faults | Commit | View quality | Longest blank, ms | Switch p99, ms |
| --- | --- | --- | --- | --- |
| Two kills and a pause | 632cf11a | 0.848, 0.859, 0.836 | 570, 567, 640 | 634, 936, 883 |
| The same | 2bb563cb | 0.860, 0.859, 0.837 | 466, 579, 523 | 649, 710, 731 |
| Three graceful stops | 2bb563cb | 0.865 | 525 | 557 |
| Five pauses of 0.1 to 3 s | 2bb563cb | 0.853 | 542 | 866 |
| A rolling restart; a kill, a pause and a stop at once; kills of the successors | 2bb563cb | 0.845 | 514 | 700 |

The emulator fell behind in the third run of each commit. The machine was too busy for these figures to show a gain, or to
confirm the limit of 500 ms. Most faults coincide with view changes. Without one, the longest gap between a viewer's instants
was 177 to 333 ms after a stop, about 320 ms after a kill and 233 to 270 ms after a pause; it was at most 159 ms without a fault.

The pause of 0.1 s caused no takeover, and each longer one caused exactly one. Three runs had `cpu_full`. In the two that were
examined, it named most sites at once for up to 3 s, which suggests contention for the cores and no false reason.

Not tested: the full rate, large audiences, browsers, cuts between gateways, and a gateway that is busy instead of stopped.
