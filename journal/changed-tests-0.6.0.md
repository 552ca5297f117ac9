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

These changes have had no second reader:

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
