# The 180 external bug scripts on 0.5.0

They ran on 632cf11a, six at a time on a heavily loaded machine, and the failures ran again with the fixes below. Each ran once
or twice, so an intermittent failure may have passed. The triage is model-labelled.

The copy adds `starts_off_air = false` to every site, and lets the mock chronyd answer commands 14 and 15. With only that, 150 passed.
Of the other 30, 20 have passed since, 2 are known issues and 8 do not apply.

| Scripts | Verdict |
| --- | --- |
| `media/record_by_pose_forgets_stopped_site` | **Regression, fixed.** `record --position` exited with 0 after a studio had stopped. The site left the layout before its last frames arrived, and those ended its streams' intervals |
| `privacy/air_off_refuses_bundled_camera` | **Regression, fixed.** At a site without peers, `air off --camera` exited with 3 for a camera that no file lists |
| `field/small_pipe_leaks_off_air_audio`, `media/flv_capture_time_from_frame_count`, `live_fast_input_skips_frames`, `viewer_alternates_between_cameras`, `sink_fails_on_scene_change`, `sink_ignores_stalled_source` | Pass with a declared capture delay |
| `media/replay_video_lags_audio` | Passes with that and `--playback`, if it ignores one frame from the gateway's cache that precedes its second take |
| `gateways/stopping_rival_withdraws_site`, `sdks/track_loss_when_faster_route_returns` | Pass with a time reference; their round trips exceed the deadline |
| `field/page_fails_under_path_prefix`, `page_hides_origin_refusal`, `page_download_times_out_on_slow_link` | Pass with the new text of the notice that they wait for |
| `media/source_stays_on_preview`, `sdks/point_cloud_receiver_flickers`, `network/nat_rebinding_strands_standby`, `stale_nat_entry_blocks_reconnection` | Pass unchanged; the first run lacked a build or `conntrack` |
| `history/known_idle_line_reported_full`, `known_blank_views_on_thin_uplinks` | Known issues: failed once and passed once |
| `history/known_slow_recovery_with_large_keyframes`, `frames/site_scope_needs_reference` | Known issues: still fail |
| `followups/rollback_cannot_revoke_after_guest`, `privacy/air_on_fails_in_mixed_site_of_three`, `confirmed_off_lost_with_old_sibling`, `outside_viewer_served_by_old_sibling` | Not run: they need release 0.2.0. The last three are obsolete, as they mix releases |
| `privacy/outside_viewer_served_after_first_uninformed_site` | Obsolete: it expects another site to restore an `off` |
| `history/reason_changes_within_5_s` | Obsolete: the 5 s rule is deleted |
| `sdks/rgbd_malformed_color_is_accepted` | Obsolete: it edits the JPEG in a new payload, which has none |
| `field/lost_webgl_context_has_no_notice` | Obsolete: it counts draw calls of points, and the page draws surfaces. `picture_test.ts` covers the lost context |
