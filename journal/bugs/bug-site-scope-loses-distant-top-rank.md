# Bug: with sync scope `site`, a local camera's phase costs a distant top rank its frames

- **Found by** an independent tester (a model). It precedes
  [the deferral of frames](bug-site-scope-drops-middle-slower-camera.md).
- **Trigger.** Rank 1 arrives after 275 of 300 ms, and captures 32 ms after rank 2. Both have 15 fps.
- **How it showed.** Rank 1 gets 5 to 8 of 150 frames, and is refused with `late_frames`. Rank 2 gets over 140.
- **Cause.** The instant is released before its earliest frame expires. `Synchronizer::find_oldest_tick` defers a
  trailing frame only if a slower camera is ranked.
- **Failed attempt.** Without that condition, `SiteScopeTest.LosesNoFrameWhileRigsDriftPastEachOther` fails.
- **Second failed attempt.** Deferring only in the ticks that would lose a frame cut the losses at 275 ms by 60%. But 2
  of 400 sets that had been complete lost a whole site: it was deferred, and then did not enter the next instant.
- **Fix.** `move_boundary_to_distant_site` starts the ticks with the distant site, so it shares an instant with the other
  sites' following frames. The site must be provably later than the tick's first frame; without that condition, the
  move itself cost some complete sets 2 to 5 frames. In 400 random sets of 10 s with at most one site at 265 to 275 ms,
  15 lose frames, and 44 before. With any number of such sites, 82 do, and 112 before. Of 7,200 sets at 200 to 295 ms,
  some with drifting rigs, none that was complete loses a frame.
- **Cost.** The distant site is absent from one instant when the boundary moves.
- **Remaining.** No boundary suits two sites that both arrive near the deadline at different phases, or one that follows
  another site by less than their clock error plus a tenth of a period.
- **Tests.** `SiteScopeSweepTest.ALocalCamerasPhaseCostsADistantTopRankNoFrame`, `.ADistantSiteKeepsItsInstant*` and
  `site_scope_loses_distant_top_rank`, which depends on real time. `SiteScopeSweepTest.ExpectedFailure*` shows two sites.
