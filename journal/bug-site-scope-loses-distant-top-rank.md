# Bug: with sync scope `site`, a local camera's phase costs a distant top rank its frames

- **Found by** an independent tester (a model). It is open, and precedes
  [the deferral of frames](bug-site-scope-drops-middle-slower-camera.md).
- **Trigger.** Rank 1 arrives after 275 of 300 ms, and captures 32 ms after rank 2. Both have 15 fps.
- **How it showed.** Rank 1 gets 5 to 8 of 150 frames, and is refused with `late_frames`. Rank 2 gets over 140.
- **Cause.** The instant is released before its earliest frame expires. `Synchronizer::find_oldest_tick` defers a
  trailing frame only if a slower camera is ranked.
- **Failed attempt.** Without that condition, `SiteScopeTest.LosesNoFrameWhileRigsDriftPastEachOther` fails.
- **Test.** `site_scope_loses_distant_top_rank`.
