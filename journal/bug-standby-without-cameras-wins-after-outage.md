# After an outage, a standby without cameras takes over and stays active

- **Found by:** An independent tester (a model).
- **Symptom:** The standby of the site with the higher id reaches an outside viewer, but no client inside its studio.
  All paths to the other site fail for 2 s, and only those between an active gateway and a standby return. In 5 of 6
  runs the studio's stream stopped for every viewer, and had not returned after 15 s. Before
  [the fix of simultaneous takeovers](bug-crossed-paths-cause-endless-takeovers.md), it did in 0 of 6.
- **Cause:** `ReachabilityMonitor::get_takeover_delay` skips sites with a lower id, because the active gateway waits for
  those. The outage has used up that wait, so both sites take over, at times repeatedly. Once the standby without
  cameras is paired with the other site's active gateway, its sibling reaches only a standby and cannot replace it.
- **Fix:** None yet. A trial build also delays for lower ids if their replies start over a round trip and 80 ms after
  the comparison. The bug then showed in 0 of 6 runs. Delaying always fails a `MissingClientKindTest` at 180 ms.
- **A longer outage:** After 12 s, which ends the sessions, the same happened in 2 of 4 runs, in 3 of 5 before that
  fix, and also in the trial build.
- **Test:** `standby_without_cameras_wins_after_outage`.
