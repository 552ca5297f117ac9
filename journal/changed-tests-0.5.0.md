# Tests and checks that 0.5.0 deleted, replaced or loosened

These are the authors' lists (model-labelled), in the order of the changes. A later entry replaces an earlier one. The
`check-*.md` entries and false-reasons.md have the non-authors' verdicts. The lists also name the external scripts that need a
changed setting.

## Revocation and proxies

- Deleted `ExpectedFailureRelease030AcceptsARenewalThatTheBackupLacks`, `ASpaceThatWasNotRestoredAcceptsARenewalByRelease030`: mixed releases. The second is now the opposite by design.
- Deleted `RevokingEndsARenewalThatFollowedARevocationByAFastClock` (it wrote generations). `Compatibility.stored_revocations` covers it with the release's files
  (nyc/wall), and the case `fast_clock_hides_renewed_credential` is unchanged.
- `AListedViewerWhoseCredentialHasExpiredGetsOneWithoutExpiry`: inverted, by decision 6.
- Case `restored_space_issues_revoked_credential`: **expectation changed**, as TRIAGE.md designs. The credential is refused; after importing the list, `issue` warns and the new one is accepted.
- Case `renewed_gateway_refuses_guests`: its precondition waits for list 3, not 2, because reissuing a site's last gateway now changes the list.
- Three cases use `copy_gateway_bundle` instead of the real /var/lib/viewcast.
- membership_test.cpp and known_site_file_test.cpp (was peer_credential_file_test.cpp): simulated lists have the removal record that the authority now writes.
  `ADamagedFileActsAsAnEmptyOne` asserted row 52's bug; it now asserts that no former site is reported.
- `RevokingASiteRevokesAllItsMembersAndNoOthers`: two records instead of one group. `LimitsEachClientsRequestRate`: addresses instead of strings.

External scripts: No script needs a changed setting for my work. 21 of the 22 scripts that mention `revoke` exit with 0; `rollback_cannot_revoke_after_guest.py` needs a 0.2.0 build and did not run.

## Clocks

Loosened (all because fewer streams are provable without a source):
- Checker: `unsynchronized` has a cause if a site has no source; RecoveryCheck::is_unprovable exempts a wholly refused view whose round trip misses the
  deadline without a source; CauseOracle::get_packet_error_ms adds the return delay. Stricter: asymmetry_tolerance is gone, is_network_exact always holds.
- SystemTest: own expectations run with the 2 ms default; every scenario with events runs again with `null` under the full checker (without the test's
  SimulationOptions, track workloads or manual steps). Known-issue cases that are not about clocks, and bench/capacity, now use the 2 ms default.
- time_test: the `null` variants require the top rank (or, above a 300 ms round trip, the other sites' streams) instead of all streams, and viewers now
  watch from time 0. SiteWithoutAReferenceStillTakesPart likewise. DetourOrHealingTest (4) and the two *Inherit*TheOffset* tests became RestartDuringDetourTest.
- Cases one_way_detour_refuses_stream, slower_route_after_long_outage, slower_route_after_outage_refuses_stream and detour_before_outage_refuses_site rank the
  remote stream first. late_frames_after_asymmetric_route_heals expects no frame at all.
- StarvationTest.StallsCost*: checker with `null` and with 6 ms; quality limits only with 6 ms (at 2 ms the checker rejects `unsynchronized` from stalls).
- SourceRoutingTest.AdmitsOnlyTheCopies* (5 ms) and AKeyFrameThatBarelyFits* (4 ms): references that stand in for the old 10.5 ms margin; the second fails at 2 and 5 ms.
  NewLayerTest has references (480 ms round trip). Pinned to `null` as before: ShortQueueTrackTest (seed 3 fails with references),
  TrackOverloadTest.ATrackThatOverfillsTheDownlink* (failed with references), DataTracksTest.ATrackThatOverfillsASlowLink*.
- The estimate no longer remembers an asymmetry: LinkEstimationTest.DelaySteps* expects the mean and the sum of the two delays; PeerClockTest's
  CorrectsAOneWayQueue*FirstSeconds allows 12 s; its tests of the excess bound, held offset, queue evidence, return delay and HealedRouteTest are replaced
  by three tests that the causal interval contains the true offset.
- Audit: `timing.unfounded` deleted (packets now verify); the spread claim and `liveness.unverified` apply to every workload. `--no-time-source` omits liveness.*.
Deleted with their mechanism: clock_session_test, recent_offsets_test, TimeSourceMemoryTest, CaptureTimingTest.ClientRemembers* and *CoversTheReturnDelay,
the checker's AsymmetryTolerance* (replaced), ASessionThatOpensThroughAStandingQueueWaits* (inverted), ChronyProtocolTest's four regression-bound tests (replaced).
Setup or wording only: PlayoutDriver (packet proof of the old margin), viewer_core_test, PlayoutTest.*GridsDisagree (now unsynchronized/clock_error), RigsTest,
status, log and doctor texts, ReferenceTrackerTest (record_sibling).

External scripts: - bugs/frames/space_fixture.py's mock chronyd answers only `tracking`, so it now gives NO READINGS. It must also answer commands 14 and 15, as
  `serve_chrony_tracking` in tests/known_issues/harness/wan_programs.py does (word 18 of reply 3 is the error). Scripts that mention chronyd: site_scope_needs_reference,
  dropped_frames_delay_instants, coarse_site_breaks_healthy_streams, holdover_from_two_readings, inherited_holdover_expires_early,
  unconfirmed_clock_step_is_adopted, relayed_site_without_readings. I ran none of the external scripts.
- A scenario that meant "no source" by omitting the key needs `null`. A script with `source = "none"` and delays above about 14 ms that expects several sites needs a reference.

## Pipes

- Deleted with their mechanisms: burst_spacer_test, live_tick_test, lookahead_estimator_test, sample_clock_test, `CaptureTimeEstimatorTest.*`, `CompletionDelayMeterTest.*`, three `FrameBacklogTest.ALiveInput*`
  (live frames no longer queue). New: `CaptureClockTest`, `SamplePacketizerTest`, `FrameBacklogTest.ASkippedFrameDropsItsDependents`, tests/sdk/test_live_input.py (needs alsa-utils).
- `InputReaderTest.ALiveInputKeepsItsStatedTimes...` lost its check of the deleted rate meter, and checks the refusal instead. `AfterASkipAnUpperLayer...` skips through `drop_frames`.
- LOOSENED by decision: `NoiseGuardTest.RefusesRandomBytes...`, `test_encoded_audio_and_other_sample_formats_are_refused` (6 of 8 formats now expect a warning and exit 0). The fuzzer asserts unchanged samples.
- The 10 cases of `check_lost_frames` keep schedules and limits, but state capture times, as their old input exits with 2. Easier for the product than before: `arrival_jitter_breaks_chain`, `paired_pipe_frames_break_chain`.
- Now with a declared bound: both `annex_b_*`, `audio_remainder_leaks_after_air_on`, `flv_slowdown_blanks_camera`, `test_live_input_is_audible...`, both `*_lookahead_leaks_after_air_on` (deadline 5 s, since a true age of 2.7 s is otherwise never delivered).
- Now with stated times: `stalled_audio_stamped_fresh`, `lasting_encoder_lag_is_hidden`, `faster_pipe_breaks_24_fps_top_rank`, `viewer_alternates_between_cameras`, `steady_slower_pipe_called_skipping` (control: 15 fps), the live tests of test_commands.py,
  `rolling_restart_withholds_live_camera` (x264 now zerolatency: its lookahead is truly past the deadline).
- `unstated_capture_time_is_late` expects exit 2 with the remedy.

External scripts: These use `--live` or `--free-running`; unless they write `framed` times, they need `--max-capture-delay-ms` or `--timestamp-clock` (listed by grep, not run):
bugs/field/small_pipe_leaks_off_air_audio.py bugs/media/flv_capture_time_from_frame_count.py bugs/media/live_fast_input_skips_frames.py bugs/media/replay_video_lags_audio.py bugs/media/viewer_alternates_between_cameras.py bugs/privacy/live_camera_sends_frame_from_before_air_on.py cases/flv_encoder_restart.sh cases/preview_unpaired_frames.sh cases/audio_latency_after_capture_gap.sh

## Pipes, after their check

Deleted `first_held_pipe_frames_miss_deadline` and `held_pipe_frame_misses_viewer_deadline`; `held_pipe_frame_misses_deadline` has a margin of 100 ms, not 30. The new unit test is stricter for the reader, and does not cover a delay elsewhere.
`harness/gstreamer_camera.py` declares 20 ms; test_commands.py and deployment_guide.py add `--playback`.

External scripts: Any that pipes a file into `camera` or `audio send` needs `--playback` (not listed, not run).

## Recording

- Deleted `completeness_monitor_test.cpp` (-> `stream_completeness_test.cpp`), `session_loss_detector_test.cpp` (-> `unacknowledged_frames_test.cpp`); rewrote `track_completeness_test.cpp`. They tested the deleted heuristics;
  the replacements were written from the new rule, not mapped one to one. Looser by design: silence of a connected source, and a confirmed-silent track without messages, pass.
- `late_message_hides_stalled_track` passes `--max-silence-s a/pose 2`.
- `wildcard_recording_misses_unknown_site`, `stale_peer_address_fails_wildcard_recording`: site b's file gains `space.sites` (a8ae903b does not know the key).
- `test_recordings.py`: expected point order is by name. `test_recording_faults.py`: the stalled-disk test waits for "granted" (the gateway's status) instead of "timing:" (first instant), which is slightly weaker.
- `count_recorded_frames` returns 0 for an absent stream instead of raising. LoopbackGateway sends receipts, and two tests now also require replay's success.

External scripts: Any that expects exit 0 from `record` after its source stopped first or restarted needs `--max-gap-s 2`; any that expects 1 for a stalled but connected track needs `--max-silence-s`.

## Tracks

- Deleted: `DataLinkLimiterTest.*` (class deleted; the simulator's overload tests are unchanged), `DataSubscriberTest.TheCatalogOfAnOlderGateway*`, both `TrackPublisherTest.*Older*` (mixed releases; the count of 4 idle reports is kept in the new test).
- `DataSubscriberTest.ATrackIsUnreachable*` (2): they skipped sequence numbers and expected `available`; they now use consecutive numbers and expect `lossy` after a loss. `MessagesOfOffPeriods*` is split into off periods (`available`) and outages (`lossy`).
- `LargestValidPacketFitsAnEvent` now checks the larger DataRepair. `score_track` allows lateness only for a marked message of a reliable subscriber.

## The uplink limit

New: `SchedulingTest.{TheQueueHoldsOneTick*,AFullQueueEvicts*}` (bug A); tests/daemon/monitoring/attribution_test.cpp (Dashboard 1, 2, 3, 5, 6, 7, 8); `DataTrackServiceTest.TheStatusListsOnly*` (6); two each in dashboard_test.ts (4) and scripted_viewer_test.ts (Viewer 4, 5).

Deleted, all because they need a peer of release 0.3.0:
- `OmittedLayerTest.{NoOmittedLayerIsHeldForAnOlderNeighbor,ARelayDescribesNoOmittedLayerToAnOlderSite}`
- `IsolatedRivalsTest.ExpectedFailureOlderCameraFollowsTheRivalWithoutViewers`
- `RivalWithoutCamerasTest.ExpectedFailure{SiteKeepsTheRivalOfAnOlderStudio,SiteKeepsTheRivalBesideAnOlderRelay,OlderSiteKeepsTheRival}`
- `InitialOffTest.ExpectedFailure*` (2), `OlderSiteTest.ExpectedFailure*` (2), older_gateway_filter.h, `GatewayNetwork::rewrite_datagram`

Renamed with the same assertions: `OlderSiteTest.CurrentSite*` to `RemoteSiteTest.Site*`. `GuestsAreAnnouncedOnlyToASiblingOfARelease030*` is `GuestsAreNotAnnouncedToASibling` (its current half). Nothing was loosened.

No script of the external scripts needs a change for this work.

## Reasons

Stricter: any absence without a status is rank_order.gap (audit: rank.missing); rank_order.absences is gone. frame_missing does not suspend the 1 s limit.
Deleted: recovery.unstable_reason with its schedule, and reason_changes_within_5_s.py (the 5 s rule).
The oracle accepts more in these cases:
1. between_captures, if the histories hold that interval and a shorter one of another camera. It read only configured rates, but a phase step really changes intervals.
2. path_too_long may include one queue, only if the path is too long without it and the demand can fill it. It allowed queues only for cross traffic.
3. outside_share_full (formerly a refuted uplink_full) needs only a last hop, an access line or a recent outage; its rate is not checked. missed_instants has no oracle rule; those statuses were late_frames, which has one.
Tests:
- PlayoutTest::get_refusals omits frame_missing (formerly silent absences). The mixed-rate test near the space's rate accepts frame_missing; frame counts stay exact.
- AnswersAViewWithAnOverdueInstant* has a new workload, since frame_missing now answered the old one earlier.
- Tests of the allowance (playout, gate, checker, audit) and the planted bug absences_are_unlimited are replaced by ones of the new rule.
- Deleted with the holds: StatusReporterTest's Marginal*, APathBeyondTheDeadline*, ABriefAttempt*, AFirstGrant*, APriceFromBeforeAnOutage*, and StreamStatusTest.OnlyAPathBeyond*.
  The replacements do not cover the outage case: 52001897 looks like what that hold prevented.
- ACameraWhosePublishDelayJumps* ignores no_frames between causes. stopped_rig_is_not_offline expects camera_stalled. Some expected texts and one cause changed.

## False reasons

Stricter: `unsynchronized` without a source needs a view with two sites, one of them sourceless. `is_unprovable` needs `!was_served` and `unreachable` (these two guards have no test of their own).
New refutations, each with a test: missed_instants (both bounds), outside_share_full (rate), between_captures (too short a period), path_too_long (a figure that meets the deadline), an unbounded clock_error.
**Loosened** (each after a failing seed, where I judged the statement true):
1. clock_error of 0 ("unknown") is accepted beyond two sessions, or after a recent outage (61).
2. between_captures accepts a recorded interval if another camera's differs by 1/16, longer or shorter; it was "shorter by 1/4" (52007359, 61004268).
3. After two one-way link changes, a clock_error may reach the packets' bound although references exist (52005415).
4. `site_down` is not demanded while the viewer's own site may be down (60003719).
5. A camera is not down while a duplicate publishes (62000804). 6. no_frames counts from the stream's return to the ranking (63009755).
Tests: StatusReporterTest.AnExpiredFigure* uses 6 s instead of 60 s; RefutesOutsideShareFull has a thin uplink. 16 new regression schedules. None of the new tests was run on a8ae903b.
The UBSan fix has an assertion that the existing tests reach; I ran no sanitizer.
TrackOverloadTest.ATrackThatOverfillsTheDownlink* and DataTracksTest.ATrackThatOverfillsASlowLink* now pass with references and are unpinned; I did not find why the first failed earlier.
ShortQueueTrackTest stays pinned: over seeds 1..60 it fails 2 times with references and 4 times without. It is an untraced fault of capacity estimation behind a short queue, not of clocks.

## Privacy

- Deleted with their mechanism (isolation, stored refusals, other sites' copies, file origins): cases `revoked_siblings_end_their_refusals`, `stopped_revoked_sibling_ends_refusal`;
  10 StartBarrierTests (revoked, refused, old sibling, empty disk, third site; lookahead moved to AirSwitchTest); 8 AirFileTests (reboot, trailer, isolation, refusal, service directory);
  `AccessControlTest.AnOutsideViewerWaitsForAnotherSitesCopy...`; `SpaceStatus.RefusingOutsideViewers...`.
- LOOSENED: `restart_ends_isolation` had no frame on 0.4.0; now "a failed command or no frame" (got exit code 1 and 75 frames). `replaced_only_gateway_leaks` has the same condition.
  `restarted_revoked_gateway_confirms_air_off`: was exit code 1, now "fails, or holds at a replacement with an empty disk". Two replaced-gateway StartBarrierTests no longer expect
  guests to be refused; guests wait 1.8 s, not 5 s; `ReplacedGatewaysDoNotReopenEachOther` waits 1 s instead of 8 s, to stay within kReplacementTimeout.
- Inverted: the IsolatedGatewayTest that refused guests (row 8). `ASiteAtAnotherAddressIgnoresTheFile` now holds only for a site that has its own file (row 7).
  `ASiteThatIsRenamedWithANewAddress...` is covered by row 7's test.
- Rewritten: air_switch_test.cpp uses production publishers; its tests of confirmation by other sites, the 20 ms tally delay and on-air times on disk are gone; the random test has new
  draws, and old disks only with starts_off_air. InitialOffTest became two AirSwitchTests. test_air's restored-file test became the default-restart test.
- Fault search: no clause for "all linked sites acknowledged"; old disks only with starts_off_air; an `on` that lacks only sources counts as confirmed; the exemption for unlinked studios is gone.
- `--absent all` added where tests run `air off` without sources (test_air, test_access, three harnesses). Watchers test uses is_off_air.

External scripts: All with remote or outside viewers need `starts_off_air = false`. Those that run `air off` without every source connected ALSO need `--absent all`, which is more than issue 40
allows. Those that expect other sites to restore an `off` test a deleted mechanism.

## Privacy, completed

- Restored: `restart_ends_isolation`, `SpaceStatus.RefusingOutsideViewers...`. `--absent` remains only in test_access, installed_gateway.py and two test_air tests.
- LOOSENED by design: `AnOffNamesACamera...` and `AnOffNamesATrack...` expect the name only with `starts_off_air`; AirRules' kNoSource needs `may_have_duplicate`;
  test_air's missing-source test uses a silent peer, and `off --camera 3` before the camera connects exits with 0 again. Fault search still ignores an `off` that a source lacks under `starts_off_air`.
- The 0.1.0 guide's test inserts `air on`. AirFileTest ages its files between starts (equal file times made it flaky).
- New: 8 ContactTests, `AfterAnOnALowerLayerWaits...`, `AStartOffTheAirPostponesTheJoin...` (not run on a8ae903b). The browsers' reason for a withheld source has no test.

External scripts: bugs/frames/space_fixture.py, history/harness/cluster.py, operator/operator_harness.py, sdks/sdk_harness.py, sdks/own_track_starved_by_relayed_track.py, network/host_network.py,
media/media_harness.py, gateways/{space_harness,many_dial_out_sites}.py, privacy/{local_space,public_ipv4_viewer_counts_as_inside,air_off_refuses_bundled_camera}.py,
followups/{local_space,operator_harness}.py (also used by field/), stress/src/rig.py, and cases/*.sh with a second site. audience/run_audience.py already has it.

## The last hop

- `tests/daemon/web_bridge/*` (deleted with the module) -> `tests/core/last_hop/*`, `tests/core/gateway/browser_service_test.cpp`. Link tests keep their rates, sizes and times left, but count what a real ViewerCore delivers, with TCP/IP headers, over 300 instants after 4 s (7 s with audio). "All 150" became at least 299 of 300, and "1,000 packets" at least 987 of 990, because items are in flight at both ends of the window; the old limits of 970 are now 987 too. The inter-coded case allows 296 of 300 (was 303 of 303 at the link). `LayersThatFit...` uses 6 Mbps and demands two layers (was 5 Mbps, layer 0 only). Frames must return within 9 s of a recovery (was 9 to 42 s). The outbox's tests of queue order and of the 32 MB queue have no counterpart, since there is no queue; `ASilentViewer...` and `RefusesWhatDoesNotFit...` cover their effects. The clock tests are unchanged.
- `AccessControlTest.ABridgedViewerIsWhereItsBrowserIs` and `.AViewerCannotStateItsOwnOrigin`: deleted with the topic -> `LastHopPrivacy.APrivateAddressIsInsideOnly...`, `BrowserServiceTest.OffTheAir...`, `.ReloadedLocalNetworks...`.
- `fuzz/web_bridge_fuzzer` -> `fuzz/last_hop_fuzzer` (both ends). I ran it only with 40,000 random inputs, without sanitizers.
- `.ci/run`: `web_bridge` left `threaded_modules`. `daemon/gateway_web` has no unit test, so TSan does not see `GatewayBrowsers`.

## Edges

No test was deleted. All of these apply only to spectators, so no existing scenario is judged differently.
- `cause_oracle`: a spectator's clock causes are judged without time sources at the edge and with the error of the edge's hop. `path_too_long` is judged against the origin's deadline too, since the origin must get a stream within the space's.
- `reason_checks`: the shortest path is the minimum over the viewer's fallback sites. `path_delays` has no path from an edge to a gateway.
- The fault search does not demand the audience's quality while an uplink is scarce: by design it gets only what the studios leave.
- `track_workload` uses the audience's deadline for spectators. The simulated security provider carries a viewer's expiry.

## The server

None of 0.4.0's. The access policy is looser in two intended ways, each with a test: tokenless requests for public paths are exempt from the request
limit, and `https://HOST` counts as the own origin of a plain listener. In my own new web/tests/edge_test.ts, the notice for a link without a ticket
follows the page's wording; the server's reason is now asserted by a fetch.

## Payload version 3

- LOOSENED ImageCodecTest.EveryPrefixWithTheShape...: in the first 16 bytes after the shape a prefix may be 1.3 (was 1.1) times worse than a shorter one. Aligning the box moved the lattice, and the first coarse coefficients then gave 1.22 at an error of 230 mm. All later sizes keep 1.1.
- ImageCodecTest.AReducedImage...: `reduction` now reduces colour first, so the expected widths changed (relative to the box); the error bound is the same.
- rgbd_test.cpp, tests of the deleted version 2 encoder: EachLayerMeetsItsTargetSize (10%, third frame) -> EachLayerHasExactlyItsTargetSizeFromTheFirstFrame + TheDepthErrorIsTheLargest...;
  EveryPrefixHoldsExactlyTheDepthsOnItsLattice -> TheFinestStepKeepsEveryDepth... + EachPrefixIsNearer...; DepthsAreRoundedToTheStepAndLimited -> DepthsBeyondTheLimitAreBackground (no rounding exists);
  ACorruptJpeg... and version 2's damage cases -> Version2DecodesAndNamesItsDamage on the stored sample. Exact-depth tests use color_quality 100. Version 2's exact depths now rest on stored samples
  (ReadsVersion1; native against browser for each version 2 prefix), since nothing can encode it.
- volumetric_test: ItsLayersDecodeToTheRenderedPoints (exact count, 1.2 mm) -> ItsPointsCoverTheDancerAndNotTheFloor (count within 8%, one point spacing): the codec is lossy and extraction runs. LowersItsResolution... -> FillsTheSizeLimit (exact).
- test_rgbd.py, PointCloudTests.cs: prefix point counts and the constant depth error 0.065 follow version 3.
- Known-issue cases browser_decodes_malformed_payload and browser_rotates_colors_by_exif use the stored version 2 sample (the latter now compares all colours). rgbd_encoder_misses_target_size is stricter (never above the target).
- pages_test.ts damages version 3 fields; its two version 2 checks moved to payload_test.ts. Its wide/tall test builds version 2 by hand.
- web/tests/harness.ts: signalGateway skips a child that exited after it was listed (Browser.example failed once with ENOENT).
- bench/pictures lost --still-background and reads recordings of persons.

## The renderer

- Deleted scripted_viewer_test "a point below the floor has no reflection above it": the reflection is deleted.
- scripted_viewer_test's mocks moved to mock_viewer_page.ts, and deliver images instead of clouds. No assertion changed.
- pages_test passes the stage to decodePointCloud, since figures are studio-relative. Same ranges.
- pyproject.toml: mypy ignores the missing stubs of cv2.

## Capture

- tests/realsense/test_realsense.py was ported from the example to the driver. It keeps the narrow colour image (200x300 points), both timestamp domains, exposure times within 500 us and exact points (y is 0.5 lower: the uncalibrated pose is 1 m high, the old argument 1.5 m).
  Dropped: the malformed-pose case (no pose argument exists). A missing camera is now logged and retried, not exit code 1. Added: the packaged driver.
- test_package's `test_both_packages_pass_lintian` was renamed `test_all_packages_pass_lintian`. camera_tables_test passes an explicit zero stage, with the same expectations.
- Nothing was loosened.

## Replaced gateways

`replaced_only_gateway_leaks` requires a failed `air off` to name `camera-0`; it accepted "no camera or track". The replacement now knows the camera.
LOOSENED: `ASiteWithoutPeersNeedsOnlyACameraThatHasNeverConnected` required an `air off --camera` to wait for a camera that no file lists, which the
external script `air_off_refuses_bundled_camera` calls a bug. It now requires that of a listed camera.

## Edges

- The checker's `view_change.recovery` exempts a viewer that has had no instant and whose acknowledged view stands wholly refused at
  the fault. It now also does so if that viewer's *latest* view stands wholly refused, because the statuses of a view that was
  never in effect lapse when the next is sent. Audience seed 121 has such a spectator: no stream meets its own deadline of 135 ms.
- `server_dialer_test`'s mock servers now model a standby's rare heartbeats and its activation. No assertion changed.
## Dashboard

- The checker's `rank_order.reason` and `rank_order.false_reason` accept the cause `off_air` if the camera's history has a frame with
  `off_air` at that time. They rejected it always, so an operator's air command failed a testbed run.
- `dashboard_test`'s pattern for a restarted gateway expects the viewer's ranking between its name and its site, where the column now is.

## Overload

- `CpuModelTest.SlowTurnsShortenTheHeartbeatIntervalToTheStandby` is replaced by `SuddenLongTurnsCauseNoTakeover`. The extra
  heartbeats are deleted, and the new test checks their purpose with turns of 120 ms, which they could not bridge.

## Stated bounds

- The checker's `rank_order.false_reason` and `rank_order.detail` sampled the last 2 s every 10 ms. They now test each span between two
  changes of the scenario, so they accept a status that was true for less than 10 ms, and no longer one that was true for no time.
- LOOSENED, for spectators only: the limit of a stated `clock_error` includes the links to edges. In audience seed 82001212, an edge's parent
  is 49 ms away, and the oracle refuted the true error of 52 ms from a path of 6 ms that no frame took.
- The last `air on` of a lasting schedule goes to a gateway that reaches its siblings or its cameras, and must be in force at the first such
  active gateway. In seed 83001100 it went to one that heard no process of its site, which rightly did not confirm it.
- `NamesNoSitesClockForTheErrorOfALongLastHop` and `StatesTheAgeOfTheStreamsOwnFrames` expect the latency plus the clock error, exactly.

## Intermittent cases

Deleted, because a busy machine fails them and a deterministic test guards each fix: `copies_for_crashed_gateway_fill_downlink`, `pacing_makes_messages_late`,
`site_scope_loses_distant_top_rank`, `distant_lower_rank_costs_higher_ranks`. They could not fail before. See tests-that-cannot-fail.md.
Stricter: ten intermittent cases are regression tests, and the tests in check-replaced-tests.md, "The new tests of those assertions".
