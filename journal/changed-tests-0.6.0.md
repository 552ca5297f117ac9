# The tests that 0.6.0 changed

A model that wrote none of the changes read a8fceac1..f5a220b0. It built and ran nothing.

| Test | Change | Reason | Verdict |
| --- | --- | --- | --- |
| `TakeConvergenceTest.AllRecordersEndInTheLastPublicTake` (49e98807) | If any recorder still overrides a named take, `expect_agreement` only requires that no recorder has a public take. The model uses `make_replica` and `record_remote_take`. Seeds, steps and `expect_last_command` are unchanged. | It required a rejoin even if nobody recorded the take, which was the bug. | **Looser.** Another end state is justified, but its branch returns early and also skips the check that the surviving command is the last public one. Nothing checks that the overridden take is that command, or limits how many of the 300 seeds take the branch. Remedy: in the branch, require that some site's `shared_cue` is a command of the last 3 s (unless a disk was lost), and that most seeds reach the full check. |
| `TakeStateTest.APrivateStopPausesOnlyItsOwnRecorderUntilTheSiteIsOnTheAir`, and the file's `send_status` (49e98807) | A running peer's status arrives 1 s before `record_on_air`. | A rejoin now needs evidence that another site records. | As strict. The assertions are the same, and `ATakeThatEveryRecorderHasEndedOffTheAirDoesNotResume` covers the case without a running peer. |
| Sdk.take_state, `test_a_private_stop_ends_no_other_part_and_its_recorder_rejoins_on_the_air` (49e98807) | It waits for `finished.*its part ended before the take` instead of `finished`. | The recorder now reports that problem. | Stricter. `air on` now always follows a remote status, so the immediate order is no longer exercised. |
| web/tests/music_observer.ts | In Firefox it uses `currentTime` and `performance.now()` instead of `getOutputTimestamp`. The 30 ms limits are unchanged. | Firefox can deadlock in that call. | As strict in Chromium. As strict in Firefox if it subtracts its latency from both times, as the bug's journal entry states; this was not measured. The page makes the same substitution, so the test cannot detect an error in that assumption. |
| web/tests/harness.ts | In Firefox, `outputLatency` and `getOutputTimestamp` throw. | The same deadlock. | Stricter. |
| web/tests/mock_viewer_page.ts | The mock status has `siteUrls: []` and a type. | The page reads that field. | As strict. |
| regressions/access/handshake_flood_from_many_addresses | The client sends another member's Hello instead of the flooded one, and **its timeout for each answer is 2 s instead of 0.2 s**. The limit is still 9 of 10. It is no longer an expected failure. | A replayed Hello now has the lowest priority by design. No reason for the timeout was found. | **Looser.** The other Hello is justified, and the case now has to pass. But a delay of up to 2 s for each Hello passes, while docs/security.md says that a flood delays no member. The new `HandshakeTest` has a bound of 290 ms only for a flood without tags, not for a replay. Remedy: restore 0.2 s, or record why that limit was wrong. |
| regressions/privacy/restart_ends_isolation | `air off` gets `--absent all`. | An `off` beside a running replaced process now exits with 3. | As strict for the leak: the faults, times and the limit of 0 frames are unchanged. New tests in ContactTest and Sdk.air assert the exit code 3 or its outcome. |
| `ContactTest.AReplacementNeedsEveryCameraIfThePreviousProcessMayRun` | It expects `kSourcesMissing` instead of `kNoSource`, and the replaced index. | The same rule. | Stricter. `AnOffNeedsEveryCameraWithoutContact` still covers `kNoSource`. |
| `SpaceStatus.AStandbyShowsTheAirStateOfOneGateway`, now `AStandbyShowsItsOwnAirStateForTheSiteAndTheCameras` | It expects the standby's own state instead of the active gateway's, for both values. | The active gateway's report may be seconds older than a confirmed command. | As strict, with the expectation inverted by design. The site's and camera's flags must still agree. It does not cover a standby with its own entry for the camera. |
| Sdk.edge_installer, `test_a_withdrawn_key_does_not_return_with_a_newly_written_bundle` | It reads the key's file name from the installed edge.toml. | Key files are now named by hash. | Stricter. The comparison is the same, and the configuration must name exactly that one key. |
| `ConnectionTableTest` (2 tests) | `set_eviction_handler` replaces the assignment of `close_connection`. | New interface. | As strict: the expected evictions are the same. |
| `DataReliableBufferTest`, `find_first_released_sequence` | `add_packet` gets a time. | New signature. | As strict: the delays and bounds are the same. |
| `CaptureQueueTest`, `add_frame` | It passes the deadline minus `kArrivalMargin`. | The queue now adds that margin itself. | As strict: the expiry is still 2 s after the arrival. |
| `TicketGateTest.ASessionBeyondTheLimitEndsTheOldest` | The third session starts one overlap later, and the second and third are checked at that start time. | The overlap is now a balance for each ticket. | As strict. The preceding check at the overlap's end applies the eviction, which is permanent. |
| Sdk.air, `start_gateway` | An optional `http_keys`. | A new TLS test. | As strict: the default configuration is the same. |
| tests/realsense/software_camera.cpp | Devices are opened through a callback, with optional busy ones. | New driver interface. | As strict: the default is the same single camera. |
| tests/case_runner/harness/page_driver.cjs | Chromium gets a fake microphone. | A new privacy case. | As strict. |
| tests/case_runner/run_cases.py, add_cases.cmake.in | They also run known_issues/load, with 4 cores for each case. | New load cases. | As strict: other cases keep their timeout and outcome rules. |
| src/lab/fault_search/schedule_check.cpp | A quarter of the seeds also get the overtaking check, and track schedules have their own check. | New checks. | Stricter. The air check keeps the same seeds. |

.ci, src/lab/checker and tools/viewcast_audit have no change, and no test file was deleted. The three take tests did not change after 49e98807.

Two tests that already have a verdict are also looser:

- `TicketGateTest.AReplacedSessionCannotReturnAtOnce` became `ATicketThatKeepsChangingViewersAdmitsNoFurtherOneForAWhile`. The refusal starts after about four changes instead of one, as the rule now does, and this test no longer asserts its duration.
- Sdk.installer's `test_an_unconfirmed_reload_becomes_a_restart` moved to Sdk.edge_installer. It no longer asserts that a reload precedes the restart, and no longer runs the gateway's installer.

## Since that check

[The second check](#the-second-check) has the verdicts on the first four:

- `TakeConvergenceTest` checks the last command in both end states, and requires full agreement in 240 of its 300 seeds.
- The flood's case has its timeout of 0.2 s again, and passed 12 of 12 runs on a loaded machine.
- The installer's test again asserts that a reload precedes the restart.
- Sdk.access repairs its damaged keys before it expects "needs a restart", because a gateway now reads every file first.
- The stored schedule `liveness.quality_91002971` passes for no traced reason, and moved to the regressions.

## Checked by the testers of each fix

Each of these is as strict or stricter, by a model that did not write the change:

| Tests | Change |
| --- | --- |
| `CueRegisterTest`, `OnlyAValidNameOrNullIsACue` | Moved to `TakeStateTest`; the status has `version` instead of `age_us` |
| `ACameraMayStartWithinTheTimeToJoin` | Its old input was the bug, and must now fail |
| `Browser.take`, the director's page | It waits for the page's first message before it closes the page |
| Sdk.edge_installer, Sdk.installer, `service_reload_kills_slowly_starting_gateway` | The mock of systemctl runs a real edge, and the marker files are gone |
| Sdk.osc, `SampleRateMonitorTest`, `Browser.director` | A time tag of 1970 is valid; capture intervals; her own track is listed, but not subscribed |
| Sdk.capture | One volume key alone is valid |
| `ScriptedPeer`, `TrackWorkload` | Frames carry the air digest; an exited publisher answers nothing |

## The second check

A model that wrote none of the changes read them. It ran only the few tests for which a row gives a result.

### From a2331990 to 0e45a7ba and c05035dc

No checker, fuzzer or generator of schedules changed. Files that are not named only gained tests or followed a changed signature.

| Test | Change | Verdict |
| --- | --- | --- |
| `LastHopBudget.ASaturatedLoopEndsFewNewcomers*` | 45 saturated samples instead of 23 | **Weaker in time.** The first sessions now end after 4.1 s (measured), so the old test fails. The bounds of 45 to 59 served viewers are the same. The manual states 3 to 4.5 s |
| `ViewerCoreTest.AServerThatRefusesTheViewerIsNotDown*` | It clears the refusal itself, since the dialer now keeps it | **Weaker, with the product.** A refusal expired after 4 s. It now stands 18 to 19 s after its edge has gone silent (measured), against the 2 s for which a reason may be false. `TheRefusalOfAnEdgeThatHasSinceFailed*` requires it at 12 s and its end by 25 s. It is a known issue |
| `LastHopBudget.ABusyLoopRefusesNewcomersBefore*` | It requires layer 0 for all 20 viewers, instead of an upper layer for 10 | Changed on purpose. Upper layers at the first refusal are no longer checked. The manual promises that they are withheld first |
| `OptionalClaimsLeave12Percent*` | The limit is 88% instead of 75% | Changed on purpose. It bounds the limit more narrowly, and no promise names it |
| Sdk.air, `test_a_camera_goes_off_the_air_before_it_connects` | Exit code 3, the applied `off`, and 0 with `--absent` | Stricter |
| `edge_test.ts`, "a full edge fails its health check" | No redirection to a killed edge; the same redirection once that edge runs; a refused page's notice | Stricter |
| `GivesEachConnectionToTheLoopWithTheFewest`, `CpuQuota` | More assertions | Stricter |
| The TLS tests of `HttpServerTest`, `GatewayBrowsers`, `EdgeFailover`, `DataEpochTableTest`, `server_dialer_test`, `last_hop/show.cpp` | Shared setup, or new signatures | As strict |
| Seven cases that moved to the regressions | They must pass. Their steps and limits are the same | Stricter. The text of `only_gateway_loses_confirmed_page_command` now says that a gap suffices, which its check always accepted |
| Six schedules that moved to the regressions | They must pass | Stricter, but nobody traced why they pass. That is no evidence of a fix |
| `Cases.load` | It runs only on 16 cores or more | As strict: its intermittent cases were skipped on fewer |

#### Deleted cases

All were expected failures that passed either way.

| Test | Change | Verdict |
| --- | --- | --- |
| `native_viewers_lose_layer_0_on_full_edge` | Replaced by `EdgeUplink.*` | Guarded: all three fail without the budget (run). **The remaining loss of up to 11% of layer 0 has no expected-failure test.** The tests use rates at which it does not show |
| `edge_budget_ignores_child_edges` | Replaced by `ViewersGetWhatTheChildEdgesLeave` and `edge_limits_browsers_by_its_uplink` | Guarded: the first fails if the children's rate is ignored (run). No test has browsers and child edges together |
| `full_edge_keeps_blank_spectators` | Replaced by `TheNewestOfAnEarlyAudience*` and `edge_limits_browsers_by_its_uplink` | Guarded. The move of the ended spectators to a second real edge is no longer checked |
| `one_full_thread_refuses_all_newcomers` | Replaced by `OneThreadMayHaveAllViewers*` and `GivesEachConnection*` | Guarded |
| `overloaded_edge_evicts_admitted_spectators`, `overloaded_edge_never_reports_full` | Replaced by `ASteadyOverloadOfCpuTime*` and `AMonitorsHandshakePrecedes*` | Guarded with a modelled load. Only a benchmark now overloads a real edge's CPU |
| `full_edge_redirects_to_dead_edge` | Replaced by `RedirectTargets.*` and `edge_test.ts` | Guarded |
| `bandwidth_refusal_reported_as_unreachable` | Replaced by `RefusedBrowserTest` | Guarded, for five reasons |
| `short_origin_outage_evicts_spectators` | Replaced by `NobodyMovesWhileAllEdges*` and `ViewerHub.AnEdgeWithoutAParent*` | Guarded, in the browser and in the edge |
| `reload_with_long_revocation_list_blanks_spectators` | Replaced by `ACopyOfTheRulesSharesTheRevokedIds` | The cause is guarded. Other slow work on a frame loop during a reload would pass |
| `studio_without_poses_feeds_every_edge` | Replaced by `OriginSlotTest` | Guarded |
| `edge_keeps_parent_that_stopped_feeding`, `spectator_stays_on_edge_after_one_way_cut`, `edge_keeps_origin_that_reaches_no_site` | Replaced by three `EdgeFailover` tests | As strict or stricter, in the simulator: 1 s and 0.7 s instead of 1.5 s, and no missed frame from 4 s |

#### New tests

None was found that cannot fail.

| Test | Change | Verdict |
| --- | --- | --- |
| The three cases of `regressions/load` | Required, on real time | They depend on the machine's speed. `edge_limits_browsers_by_its_uplink` accepts only 18 to 22 served spectators. Not run in this review |
| Five new or changed tests of `HttpServerTest` and `EventLoopTest`; two of `GatewayWebService` and `GatewayBrowsers` | Real threads and sockets | No failure in 197 and 19 runs on a busy machine, at a7e8610f |
| `wildcard_recording_misses_restarted_site` | It expects exit code 1 | Any other failure of `record` passes it too. Only its control excludes that |
| `EdgeAdmission.*` | Several rates and bounds were refitted as the admission limits changed | They record the present limits. `ThreadsShareACpuQuota` now accepts 13 viewers instead of 15 |

### Earlier changes, against 2e04b4ef

| Test | Change | Verdict |
| --- | --- | --- |
| `cause_oracle.cpp` | Split into five more source files | The same statement by statement, but for one line. **Looser for spectators:** the limit of `clock_error` adds twice the longest delay of any link to an edge, even one that the spectator does not use, and its last hop's delay |
| `reason_checks.cpp` | Exact spans instead of samples; `off_air` is accepted if the camera recorded it | Slightly looser, and right: it now accepts only statuses that were true |
| `partial_cut_test` | "Rival" became "Claimant" | As strict |
| `site_runner.py` | Edges, spectators and a reliable subscriber | Stricter. The field workload has more kinds of fault, so its seeds draw other plans |
| `last_hop/show.cpp` | Reconnection, a track's name, and a count of instants out of order | As strict |
| `director_test.ts` | "She does not hear herself" checks her subscriptions and the label "not sending", not an empty list | Changed on purpose: she now hears colleagues. Every other assertion remains, and several are new |
| `record_by_pose_misses_returning_studio` | Its setup moved to a harness | As strict: the same times, poses and exit code |
| `copies_for_crashed_gateway_fill_downlink`, `pacing_makes_messages_late`, `site_scope_loses_distant_top_rank`, `distant_lower_rank_costs_higher_ranks` | Deleted | Each has a deterministic test of a similar scenario that allows no loss, except that the last one's tolerates one pending frame. Three still failed 1 to 3 of 40 loaded runs on real processes, which nothing tests now |
| `handshake_flood_from_many_addresses` (d7c4a10a) | The timeout is 0.2 s again | As strict for another member's Hello. The replayed member's own Hello is no longer checked, by design |
| Sdk.access (d7c4a10a) | It repairs the keys before it expects "needs a restart" | As strict. A new credential beside damaged keys is no longer covered |
| Sdk.edge_installer (d7c4a10a) | It asserts a reload and then a restart | As strict, for the edge's role. The gateway's role uses the same code |
| `TakeConvergenceTest` (d7c4a10a) | The last command in both end states; full agreement in 240 of 300 seeds | It is the requested remedy. Up to 60 seeds may still skip the check of agreement. The test is newer than 2e04b4ef |
| `paused_publisher_loses_messages` (a2331990) | The publisher stops itself between two messages | The same pause and no loss, so the withdrawn track's bug would still show. Narrower: a stop with an accepted but unsent message is no longer exercised |

## a4418248 to 4b0d1a01

Two models that wrote none of the changes read them. Tests that only lost their mark as expected failures, or gained assertions, are omitted.

| Test | Change | Verdict |
| --- | --- | --- |
| `.ci/run` | The default run omits `address`, `thread` and `fuzz` | **Weaker.** See [the reason](ci-on-8-cores.md) |
| The case runner | A harness error fails an intermittent case | Stricter. CTest skips those cases under 16 cores |
| Sdk.reload | It probes `allowed_hosts` with `/` | Weaker at first, then as strict |
| `MusicPlayerTest.ARestoredPlayerContinues*` | A lost piece is an error of the status, not an exception | As strict |
| Sdk.music | M4A and chained Ogg load with their lengths; a text file is refused | As strict |
| `Browser.take_file`, `scripted_viewer` | A damaged take is no longer "complete"; one notice has a new text | As strict |
| `short_player_stall_drops_music` | The deadline is 1.8 s instead of 1 s | **A changed limit** of a new case. A unit test covers 0.9 of 1 s |
| `take_lacks_opening_of_music` | The deadline is 1 s instead of 0.3 s, and cues are checked | Stricter |
| `ReliableTrackTest.ExpectedFailure*` | They expect exact gaps | Stricter. The power cut has both its old and a new schedule |
| `DataEpochRecordTest`, `DataSubscriberTest` | Stored epochs do not expire; a late poll gives `lossy` | As strict |
| The installers' tests | Deliberate widenings pass `--restore-access` | As strict |
| `reliable_check.cpp` | After a crash of a whole site it accepts a gap of one message | Looser at first. It now accepts one for each publisher, as the reviewer asked |
| `EdgeBundlesTest.AnAudienceAdds*` | The origin's gateway bundles change | Exact, but **E13 is weaker** |
| `removed_camera_stays_offline`, `restart_forgets_dead_camera` | The first starts its listed camera; the second removes the list | As strict |

## From 1454b830

Three models that wrote none of the changes read them. Tests that only lost their mark as expected failures, or gained assertions, are omitted.

| Test | Change | Verdict |
| --- | --- | --- |
| `browser_reason_omits_slow_link` | **Another workload:** [the 5 Mbps that it states](bugs/bug-status-fills-slow-browser-line.md), without segmentation offload | The old test was wrong. As strict for its bug, but it avoids two conditions that are open bugs, each with an expected failure. It passes on 1454b830 too |
| `director_test.ts` | Her own track reads "your voice" | As strict; the old text was the bug |
| `reliable_check.cpp` | A placeholder must have another epoch | Stricter |
| `test_closing_a_publisher_without_a_gateway_ends` | It requires the error | Stricter |
| `long_uplink_dip_blanks_viewer` | An expected failure on real processes became a simulator test | Less strict, since it measured only the second dip. It now measures both. The deleted case passed 3 of 3 runs |
| `slow_decoder_favours_lower_ranks` | The same, as a unit test | A stricter limit, but not on real processes. The deleted case passed 3 of 3 runs |
| `BumpDetectorTest.ExpectedFailure*` | Another input, in `DepthDriftTest` | It still marks the open bug, but **the old input is no longer tested** |
| `closed_command_site_fails_takes`, `rejoined_part_repeats_cue` | New, from a tester's scripts | **Weaker than those:** one checks no exit code, and the other passes if the cue is absent |
| `NearTunnelTest`, the planted bug `released_stream_lingers_forever` | A shared fixture; the same change on moved code | No verdict |

These were judged against 2e04b4ef:

| Test | Change | Verdict |
| --- | --- | --- |
| `air_check.cpp` | `air.stuck` spares a gateway that stays cut from both a sibling and its cameras | As strict for leaks. **Looser for `air.stuck`**, as the manual states. `may_forget_off` still excuses more than the manual (k62) |
| `take_cue_test.cpp` | Two tests moved to `TakeStateTest` | As strict, except that no test checks the refusal of a negative `age_us` |
| `cause_oracle.cpp` | The limit of `clock_error` adds twice the longest link of any edge | **Looser for spectators.** An expected failure of `CauseOracleTest` shows it |
| `ticket_gate_test.cpp` | The refusal of 30 s no longer exists | As strict otherwise. A new test bounds today's 7 s from both sides |
