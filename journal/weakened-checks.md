# Did the tests get weaker in 0.4.0?

A reviewer (a model) who wrote none of the fixes read every change to an existing test, checker or planted bug since 0.3.0.
Files that are not named only gained tests, or followed a changed signature.

## Restored

| Check | What had become weaker | Now |
| --- | --- | --- |
| `between_captures` | Below 2 fps, the checker accepted it for any camera at any time | At the space's own rate, only before a newly ranked stream's first frame |
| `leaked_subscription` | A lasting cut between siblings excused the whole space | Only that site, and the sites that serve nobody else |
| `air.stuck` | A cut from clients excused the last `air on`, even a confirmed one | It may fail only if each gateway is down or cut from another site. A confirmed one is in force |
| Empty disk | The clock step was reversed after a failure | Both directions. The clock shim had left the kernel's receive timestamps unshifted |
| `LateTrackTest` | One delay | 270 and 290 ms |
| Windows behind a NAT, and ten other real-process cases | Deleted with their fixes | Regression tests with their limits. Each passed 8 of 8 runs, 4 of them with 7 jobs on 3 cores |

The narrower exemptions fail none of the lasting seeds 1 to 1,000. A first version failed seed 22, whose last release was in flight.

Unit or simulator tests replaced 81 more cases, which stay deleted for their run time. In one run on 938ff527, 79 passed and one
lacked GStreamer. `distant_browser_is_coarse` failed 5 of 19 runs on a loaded machine, with 128 to 131 of the 135 required frames.
With the web bridge from before c39748e4 it failed 0 of 8, which is too few runs to blame that commit.

## Weaker, and confirmed

| Test | Change | Why it is right |
| --- | --- | --- |
| `time_test`, two restarts during a detour | Without references, one side may be refused | A healing route has the same packets, and delivery would break promise 4. The originals are [expected failures](bugs/bug-rolling-restart-forgets-healed-route.md) |
| `playout_test`, a camera 8 ms late | Error bounds of 2 ms, not 4 | The original admitted a worst case above 33 ms |
| `rigs_test`, a space of 1 fps | Two refusals are expected | Every ranked stream needs an answer within 1 s |
| `source_routing_test`, a key frame that barely fits | Up to 6 frames may lack a layer | Only those whose key frame cannot arrive in time. A run without size jitter allows none |
| `reference_tracker_test` | A preferred step is accepted only after the holdover | The reference must be true at once, which is new |
| `role_conflict` | Two active gateways after a lasting cut between them | There is no quorum. Only `--lasting` draws that fault |
| Simulator and testbed | A restart keeps the reference snapshot | So does a real one. Other tests empty the disk |
| `slightly_fast_live_input_breaks_chain` | 17 lost frames, not 15 | 15 exceed the ticks, and two may be waiting when the count starts. The bug lost 58 |

`replay_loses_main_layer_after_short_gap` is an expected failure again: after its fix it failed 2 of 13 runs under load, for a
[remaining cause](bugs/bug-replay-loses-main-layer-after-pause.md). A wider rule for `unsynchronized` was withdrawn with the fix that needed it.

## As strict, or stricter

- `air_switch_test`, `air_check.cpp`: an `off` needs every gateway's disk, and binds whenever it bound before.
- The two rewritten planted air bugs fail 8 and 11 of 300 schedules, and `released_stream_lingers_forever` 238.
- `cause_oracle.cpp` counts the copies of a viewer behind the access line, which only new scenarios have. `rank_checks.cpp` and
  `check` reject more.
- `source_routing_test`: the rented relay has another control; either of two symmetric sites may move, but exactly one; one test has
  10 seeds. `encoder_advice_test`: one test has 8.
- `access_control_test`, `completeness_monitor_test`, `bundles_test`, `space_directory_test`: the same assertions, and more.
- `RevocationFileTest` has moved. Three payloads of `browser_decodes_malformed_payload` have moved to `payload_test.ts`.
- `data_tracks_test`: an error's rates now include idle reports.
- The audit gives each gateway its own state directory.

## Changes after 11d4dc76

A second reviewer (a model) read these, up to 3d1b4eee. No checker changed, and no limit or seed of a test.

| Test | Change | Verdict |
| --- | --- | --- |
| `partial_cut_test` | An expected failure now requires the takeover within 1 s | Stricter |
| `TotalOutageTest` | The outage between nearby sites shares its steps with a new expected failure | The same delay, outages and assertions |
| `completeness_monitor_test` | An offline camera without any frame is reported too | Stricter |
| `chrony_test` | The replies also state a skew and an update interval, which now limit the error | The same assertions, but both overshooting replies would fail without a skew. The second needs 67 ppm, and has the helper function's default of 250. No test has one of the [32 replies that exceed the narrower bound](bugs/bug-corrected-offset-triples-chrony-error.md) |
| `inter_coded_pipe.py`, `uplink_dips.py` | Constants became parameters | The same values |
| 18 real-process cases | No longer expected failures | Stricter |
| `service_reload_kills_starting_gateway` | An expected failure again | Weaker until a [second fix](bugs/bug-service-reload-kills-starting-gateway.md), and now a regression test |

The new `pause_with_longer_route_breaks_sync` passes without any instant of both sites, because the fix refuses the other
site. It shows that no wrong instant arrives, but not that delivery resumes. Its control has 120 instants.

## Changes after 3d1b4eee

A third reviewer (a model) read these, up to 851b60b6. None is weaker, no test was deleted, and no checker changed.

| Test | Change | Verdict |
| --- | --- | --- |
| `MissingClientKindTest` | A takeover within 700 ms, not 2 s, and two more delays | Stricter |
| `ThirdSiteTest` | One takeover at every delay, not three between distant sites | Stricter |
| `RecordingReadErrorTest` | The first page can be unreadable too | Stricter |
| `service_reload_kills_slowly_starting_gateway` | Python delays the start, not a shell | It still fails with the unit file of 3d1b4eee, and its control passes. It no longer covers a shell around the gateway, whose signal mask can mislead the reload |
| `record_misses_first_cue_of_new_track` | It waits for the recording's start | It still fails on 3d1b4eee, and its control passes |
| `data_router_test`, `LateRelayTest`, `installer_keeps_other_sites_token` | The setup is shared with new tests | The same steps and assertions |
| The mock `systemctl`, `wan_space.py` | It finds `viewcast` within a command; an optional downlink limit | No assertion depends on them |
| The cases of fixed bugs | No longer expected failures | Stricter |

## Changes after bdda664b

Another reviewer (a model) read these, up to 1e122418, and ran none. No checker or existing harness changed, and no limit or seed.

| Test | Change | Verdict |
| --- | --- | --- |
| `site_scope_loss_test` | An expected loss of 60 frames is now a loss of 0 | Stricter |
| `mixed_rate_sweep_test` | `expect_every_frame` calls the new `has_every_frame` | The same condition and rates. The expected failure at 28 fps is new |
| `outage_moves_cameras_from_viewers`, `steady_slower_pipe_called_skipping`, `stopping_isolated_gateway_takes_cameras` | No longer expected failures | Stricter |

The new `DefersAStreamThatHasNotBeenDeliveredYet` sweeps only phases from 42 ms, which avoids a
[remaining loss](bugs/bug-site-scope-never-defers-joining-stream.md). The new `downlink_limit_interrupts_small_track` and
`refused_track_listed_available` check states, but require no delivery after the line falls.

## Changes after 7cbda5d0

Another reviewer (a model) read these, up to c34ecb63. Nothing had to be restored.

| Test | Change | Verdict |
| --- | --- | --- |
| The checker's `QualityScorer` | A slower camera's frame can score for several ticks | The same: only `plan` sets that option |
| `CompletenessMonitorTest.ARecordedStreamThatTheViewpointAvoids*` | The ranking has a substitute camera | Confirmed: the ranker drops an offline camera for that reason only beside one. The expectations are the same, and `OfflineCameraTest` has a site that leaves the ranking |
| `mixed_rate_sweep_test` | 26 to 28 fps must pass; the expected failure has 29 fps | Stricter |
| `site_scope_loss_test` | The expected loss is a third, not two thirds | Stricter |
| `ShortDownlinkQueueTrackTest` | 2 Mbps must pass; the expected failure has 1 Mbps and three sites | Stricter |
| `data_subscriber_test`, `browser_frame_limiter_test`, `playout_driver.h`, `inter_coded_pipe.py`, `slow_browser_link.py` | New options | The same with their defaults |
| `record_by_pose_blames_studio_out_of_view`, `takeover_swaps_admitted_tracks`, `large_message_overflows_short_queue` | The body is in a harness | The same steps, timing and limits |
| `RigPartnerTest`, `CameraSessionsTest.ReportsARigPartner*`, `selected_exposures_miss_rig_partner` | Deleted with the revert of their fix; the case is an expected failure again | As at 7cbda5d0 |
| Six schedules, and the cases of fixed bugs | No longer expected failures | Stricter |

The 24 cases that became required, or were rewritten, ran on two cores of a busy machine, and none failed. Each ran 5 to
65 times, at least once beside four busy loops and nine or more other cases. The exception is
`sink_exits_after_suspension`, with 3 such runs. By reading, two have little margin:

- `paused_publisher_loses_messages` (65 runs) allows no loss, and later failed once with a gap of one message. A stop
  forced between a message's capture time and its publication gives that gap in 4 of 4 runs: the message is 3 s past its
  deadline. The publisher now stops itself between two messages. This edit had no second reader and did not run on 0.5.0.
- `arrival_jitter_breaks_chain` (25 runs) writes frames 17 ms before their successors, so a scheduling delay can pair them.

## Weaknesses from before 0.3.0

| Id | Weakness | Verdict |
| --- | --- | --- |
| kT1 | A schedule and an admission test were deleted with reverts | Both are restored unchanged |
| kT2 | Tests that pass by their seed | Remains. `RatesSettle*` fails 1 of 30 other seeds, down from 8 to 12. The estimator tests and `RandomForest` were not measured again |
| kT3 | The constant queue without loss | Restored as `TimeTest.QueueThatStoodSinceTheStartLeavesNoLastingError`. The unit test of 0.1.0 still fails: it wants the correction within 2.2 s. `late_frames_while_route_heals` shows that open bug |
| kT4 | Faults that the search does not draw | Remains, so that seeds keep their schedules. `--lasting` adds others, and `DetourOrHealingTest` has the restarts |
| kT5 | Half the asymmetry is tolerated | Confirmed: it applies only to unverified results, beyond the 20 ms that the promises assume. Summing all links is generous |
| kT6 | Excused recoveries | Confirmed without a stream to recover. An unrelated outage nearby still excuses too much |
| kT7 | Six loosened rules | Confirmed by an earlier reviewer, and not judged again. Each has a regression schedule |
| kT8 | Margins of causes and quality | Remains. The margins cover estimates; runs between 90 and 98% are printed |
| kT9 | A false `forwarding_loop` | Too strict, if anything. Its seed 81003284 passes |
| kT10 | Two tests avoided their fault | Restored: delays of 100, 250 and 650 ms, and with references frames count from 1 s after the restart |
| kT11 | Browser tests with a deadline of 2 s | Confirmed: they test pages. `promises_test.ts` and the browser cases have real deadlines. The four mocked behaviours remain |

## Pages that contradicted each other in 0.3.0

| Subject | State |
| --- | --- |
| The promises in a space with 0.2.0 | The changelog names the exception. Those viewers cannot be changed |
| `air off` and a cut-off gateway | Fixed in code: the command then exits with 1. Replaced gateways and old disk images are known issues |
| A "poor" reference | time.md says "coarse", and the overstated instants are fixed. A reference that is wrong from boot cannot be noticed |
| Outdated reasons, and slow recoveries | The checker's rule stands. What breaks it is a known issue, not an exception |
| `offline`, and a browser's slow link | The link is `last_hop_full`, fixed in code. The 10 s before `offline` are a known issue |
| Sites that accept no packets; counts of tracks, dancers and sites; backups | Wording only, and corrected |

## Changed tests from c34ecb63 to b2459057

An independent tester (a model) read every change to an existing test or harness. b2459057 is the last commit reviewed.

| Test | Change | Verdict |
| --- | --- | --- |
| `backup_route_wait_delays_audio` | `--delay-ms` is 100 instead of 150 | Stricter |
| `large_messages_exceed_gateway_burst`, `recovered_site_raises_critical_alert`, `replay_moves_triggered_camera_off_ticks`, `takeover_stops_camera_outage_counter`, `takeover_swaps_admitted_tracks` | They must pass | Stricter |
| `DataPacketTest.LargestValidPacketFitsAnEvent` | The new field has its largest value | As strict |
| `ShortDownlinkQueueTrackTest.ExpectedFailure*` | It sums three queues, since the original one of 20 ms now passes | A fix must pass all three, which is stricter. Nothing requires the queue of 20 ms to keep passing |
| `OutsideSubscriberTakeoverTest`, `DataSubscriberTest`, `MixedRateSweepTest`, `SiteScopeSweepTest`, `BrowserFrameLimiter`, `SessionLossDetectorTest`, `ShortDownlinkQueueTrackTest`, `gateway_network.h`, `sized_tracks.py` | New parameters or functions; the existing tests keep their values | As strict |
| `web/tests/local_site.ts` | It awaits its processes' exit before it removes their directory | As strict |
