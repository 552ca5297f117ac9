# After an outage, a standby without cameras takes over and stays active

- **Found by:** An independent tester (a model).
- **Symptom:** The standby of the site with the higher id reaches an outside viewer, but no client inside its studio.
  All paths to the other site fail for 2 s, and only those between an active gateway and a standby return. In 5 of 6
  runs the studio's stream stopped for every viewer, and had not returned after 15 s. Before
  [the fix of simultaneous takeovers](bug-crossed-paths-cause-endless-takeovers.md), it did in 0 of 6.
- **Cause:** `ReachabilityMonitor::get_takeover_delay` skips sites with a lower id, because the active gateway waits for
  those. The outage has used up that wait, so both sites take over, at times repeatedly. Once the standby without
  cameras is paired with the other site's active gateway, its sibling reaches only a standby and cannot replace it.
- **Fix:** If its standbys decline, the active gateway's wait starts again while no remote gateway replies.
- **Failed attempt:** Restarting the wait with any standby also changed runs without a partial cut, and the regression
  schedule `refusal_of_a_leaving_stream_goes_stale` fell to a quality of 0.898. That is a separate, open bug: without
  any of these changes, the schedule fails with seeds 11 and 22 of the first 24.
- **Rejected:** A delay in the standby for sites of any id (0 of 4 runs) would extend
  [the late takeover](bug-standby-without-viewers-takes-over-late.md) to every site.
- **A longer outage:** After 12 s, which ends the sessions, the same happened in 2 of 4 runs, and in 3 of 5 before the
  fix of simultaneous takeovers. With this fix it did in 0 of 4 runs of one outage each.
- **Test:** `MissingClientKindTest.OtherSiteRepairsTheCutThatRemainsAfterAnOutage`,
  `standby_without_cameras_wins_after_outage`.
