# The tests of the fixed wrong answers and losses, run against 0.4.0

Each wrong answer (W) and loss (L) among the known issues of a8ae903b should have a test that fails on that commit. Row N is
the Nth row of the table in its README. An X row is an open part of a bug file that had no row. Verdicts are model-labelled.

**Method.** Today's case and harness ran against the build and the Python binding of a8ae903b, once with the trigger and once
with `--control`, on a busy machine. Every case passes on 0.5.0. "Fails" means a false `is_correct`, not a harness error. The control
passed on a8ae903b unless the row says otherwise. Some cases needed one change, because a8ae903b lacks a setting:

- (a) a site without a time source omits `wall_clock_error_ms` instead of stating `null`;
- (b) the gateway file has no `space.sites`;
- (c) the command has no `--max-capture-delay-ms` or `--timestamp-clock`.

## The test fails on a8ae903b

| Row | Test | Result on a8ae903b |
| --- | --- | --- |
| 1, its `air off` | `disk_image_forgets_air_off` | The site is on the air |
| 2 (fixed in part) | `replaced_only_gateway_leaks` | Exit code 0, and 75 frames |
| 3 | `fast_clock_at_issue_hides_credential` | The revoked credential is accepted |
| 4 | `unreachable_revoked_gateway_confirms_air_off` | Exit code 0 |
| 6 | `long_lookahead_leaks_after_air_on` (c) | 22 hidden pictures |
| 7, the renamed site | `rename_with_new_address_and_path_ends_air_off` (new) | The site is on the air |
| 10 | `late_frames_while_route_heals` (a) | 66 late frames |
| 12 | `false_step_is_covered_late` (a) | False claims with 6 of 12 seeds |
| 16 | `late_frames_on_full_thin_uplink` (a) | Late frames with 6 of 6 seeds |
| 19 | `wildcard_recording_misses_unknown_site` (b) | Exit code 0 without the track |
| 20 | `stale_peer_address_fails_wildcard_recording` (b) | Exit code 1 for a complete take |
| 21 | `record_fails_after_long_cue_burst` | Exit code 1 for a complete take |
| 23, its loss | `record_discards_timely_frames` | 3 frames of one stream, and 140 of the others |
| 24 | `RefusalTextTest.StatesAPhaseGapWithoutAdviceAboutWiring` (new) | "wire both to one sync master" |
| 28 | `replay_aligns_ticks_to_later_camera` | 36 of 119 frames |
| 29, its lossy line | `record_loses_messages_on_lossy_outside_line` (new) | 10 and 2 of 120 messages missing. One of two controls missed 1 |
| 30 | `record_loses_messages_on_fallen_downlink` (new) | 158 of 400 missing |
| 32 | `record_loses_messages_larger_than_queue` (new) | 2 of 12 missing |
| 33, its relay | `record_loses_late_relayed_messages` (new) | 12 of 12 missing. Its messages are 20 ms older than in the row's case |
| 34 | `record_loses_messages_resent_after_crash` (new) | 3 of 400 missing |
| 35 | `slow_browser_with_sound_is_steady` | 79% of the audio. `slow_browser_loses_track_messages` failed in one of two runs |
| 38 | `record_loses_messages_after_publisher_stall` (new) | 5 of 200 missing |
| 43 | `audio_send_mutes_loud_noise` | The audio is muted |
| 60 | `RefusalTextTest.CallsACameraOfflineOnlyAtTheReachableGateway` (new) | "is not publishing" |
| 62 | `slower_route_after_long_outage` (a) | A gap of 5.6 s |
| 64 | `slow_link_is_blamed_on_camera` | "camera 0 publishes 258 ms after capture" |
| 67, 69 | `RefusalTextTest.StatesAnEstimateAndDoesNotCallTheLineFull` (new) | "is full" |
| 70 | `two_active_gateways_exceed_limit` | 3.6 of 2 Mbps |
| 71, its false reasons | `Schedules/Regression.Passes/*`, such as `thin_relay_answers_no_request` | 16 of these schedules, as a8ae903b stored them, break a `rank_order` rule there |
| 72 | `unstated_capture_time_is_late` | The input without capture times is accepted |
| 73 | `lasting_encoder_lag_is_hidden` (c) | Capture times are 563 ms late |
| X1, a standing asymmetry | `standing_asymmetry_breaks_sync` (new, a) | 356 violations |
| X2, a route that heals unnoticed | `late_frames_after_asymmetric_route_heals` (a) | 203 frames. It has no outlier, so it covers the row only in part |
| X3, `record` exits with 0 after a loss | `record_accepts_short_loss` | Exit code 0. Its control fails too, because it also requires periodic key frames |

The `RefusalTextTest`s were compiled against the libraries of a8ae903b. They test only the wording, which is the whole fix of those rows.
The six `record_loses_*` cases show that the loss has ended for recordings, whose subscription is reliable. Live subscribers can still lose
those messages.

## The test cannot run there

These use interfaces that a8ae903b lacks. Most numbered rows had an `ExpectedFailure` test there that asserts the bug. Those tests
were not run again.

| Row | Test |
| --- | --- |
| 7, the ended `off` | `AirSwitchTest.ALongStoppedGatewayDoesNotBringBackAnEndedOff` |
| 13 | `ChronyErrorBoundTest.Covers*` |
| 22 | `CaptureQueueTest.ARepairThatTrailsLaterFramesIsKeptUntilTheDeadline` |
| 23, its reason | `MissedInstantsTest.StatesTheAgeOfTheStreamsOwnFrames` |
| 25 | `CaptureQueueTest.StreamsOfAnyRatesAndLatenciesKeepEveryFrameInTheOrderOfTheirTicks` |
| 27 | `UnacknowledgedFramesTest.*`. `replay_misses_short_outage` has a longer outage, and passes on a8ae903b |
| 29, its thin line | `OutsideSubscriberLineTest.*` |
| 36 | `SlowLink.ADistantOneLosesNoPacket*` |
| 44 | `stalled_audio_stamped_fresh`, which needs `audio send --format framed` |
| 52 | `RevocationAfterRestartTest.GatewaysWithoutSiblingsRemoveTheSite` |
| 53 | `CrashAfterRenewalTest.TheSiteIsNotCalledStoppedIfEveryGatewayHasForgottenTheRenewal` |
| X4, an absence without a status | `PlayoutTest.AStatusPrecedesEachInstantThatLacksAHigherRank` |
| X5, a frame that encodes a hidden picture | `AirSwitchTest.AFrameThatDependsOnAHiddenPictureStaysInTheSite` |
| X7, a cue lost by a slow poll | `render_loop_loses_cue_after_gap`. With a live subscription instead of its reliable one, it passed on a8ae903b |

## No test is known to fail there

| Row | Why |
| --- | --- |
| 1 (its revocation), 5, 11 | They are not fixed |
| 31, 37, 39 | Their losses are too rare for a test of one run. `ReliableTrackTest.*` covers the mechanism that repairs them |
| X6, X8 (track messages lost around a takeover) | The same. X8 was never reproduced |
| X9, a track's false state | `off_air_cues_make_track_unreachable` passes on a8ae903b. Its remaining parts were found by reading |
| X10, X11 (false reasons) | They were seen with a few seeds, or without a case |
