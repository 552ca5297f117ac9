# Tests that passed whether or not their bug showed

`tests/known_issues` held 289 cases and 89 schedules as one CTest test. Of these, 47 intermittent cases and all 89 schedules
passed either way. Fourteen of those cases belonged to fixed bugs, so a regression would have counted as an expected failure.
**One had:** the two `large_message_overflows_*` cases hid [a loss that 0.4.0 did not have](track-hop-window.md).

## One test for each case

CTest cannot exclude two groups of tests from each other. Every case therefore requires a fixture that depends on all other
tests, and takes one slot of a CTest resource. Failed alternatives:

- `RUN_SERIAL` with an order by `COST` is no barrier, because CTest passes over a serial test while others run.
- Each case held one of 24 `RESOURCE_LOCK`s at first. The longest of these fixed queues would have set the duration.

The cases take about 5,900 s together. `--parallel 16` now runs 16 at a time, where the single test ran 24, so `.ci/run` starts them
with a second `ctest`. It also no longer repeats the unit tests. The browser suites still run one at a time, because they use fixed ports.

## The intermittent cases of fixed bugs

Each ran 40 times, niced, on 24 cores with a load of 75 to 90. The exceptions are in the table.

| Decision | Cases | Failures |
| --- | --- | --- |
| Regression test | `backup_route_wait_delays_audio`, `late_ranking_fails_complete_recording`, `lone_restart_swaps_admitted_tracks`, `off_air_takeover_swaps_subscribers`, `relay_leaves_no_time_for_encoding`, `skipping_camera_cost_is_understated`, `slow_renderer_loses_top_rank` | None |
| Regression test | `slow_last_hop_is_never_measured` | None in 20 |
| Regression test | `large_message_overflows_short_queue`, `large_message_overflows_slower_line` | None in 68 each, after the fix |
| Deleted; `TrackAdmissionTest.TheCopiesForACrashedGatewayFitTheDownlink` guards the fix | `copies_for_crashed_gateway_fill_downlink` | 2 in 40 |
| Deleted; `*.PacingLeavesAMessageTimeToArrive` guards it | `pacing_makes_messages_late` | 3 in 40, and 1 in 12 on a8ae903b |
| Deleted; `SiteScopeSweepTest.ALocalCamerasPhaseCostsADistantTopRankNoFrame` guards it | `site_scope_loses_distant_top_rank` | 1 in 40 |
| Deleted; `SiteScopeSweepTest.TheBoundaryDoesNotMoveForALowerRankAtTheCostOfAHigherOne` guards it | `distant_lower_rank_costs_higher_ranks` | None, but its frames have even less time to spare than those of the previous row |

## The schedules

Of the 89 schedules, 68 now pass and are regressions. Two of those were fixed. The other 66 keep their rule and seed as their name,
because nobody traced why they pass: a change of timing may only hide their bug. The remaining 21 break a liveness rule, and their
tests now fail if they stop doing so. That is not brittle: an hour of changes to the protocol altered the verdict of one of them.

## The known issues' cases

Nine intermittent cases run only the simulator, so they are now deterministic, and fail when their bug stops showing.
`lower_rank_admitted_instead_of_higher` no longer showed its bug with seeds 1 to 15. It does with 29 and 40, of 60, and now runs 26 to 40.

The other 24 depend on real time, and still pass either way. All are listed in docs/known-issues.md. Three did not show their bug
in 24 runs on a busy machine: `probes_drop_track_messages`, `spread_copies_reach_subscriber_late` and
`replay_loses_main_layer_after_short_gap`. No fix explains that, so they stay.
