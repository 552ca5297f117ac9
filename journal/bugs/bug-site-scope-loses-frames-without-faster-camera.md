# Bug: sync scope `site` loses frames if every ranked camera is slower than the space

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Promise.** Scope `site` gets every studio, and `record` omits only frames that miss their deadline.
- **Trigger.** Free-running cameras of 10 fps at two or three sites, and no ranked camera of the space's 15 fps.
- **How it showed.** Three takes had 129 to 146 of each camera's 150 frames, and `record` exited with 0. Inter-coded streams
  delivered 32 to 63% of their frames. With a camera of 15 fps beside them, each had 149 or 150.
- **Cause.** If all delivered streams are slower, `Synchronizer::record_instant` still centres each site's window
  on its last frame, as in the [earlier bug](bug-site-scope-loses-frames-of-10-fps-camera.md).
- **Fix.** Without a faster stream no site has a phase, and each tick is centred on its oldest frame. In a sweep of 12
  sets of rates at three sites and 24 phases, the worst set's share of delivered frames rose from 0.79 to 0.996.
- **Failed attempt.** Keeping the ticks' phase lost half of two sites' frames when their captures lay on a tick's edge.
- **Tests.** `SiteScopeRatesTest.SitesWithOnlySlowerCamerasLoseNoFrame`, which catches that attempt, and
  `site_scope_loses_frames_without_faster_camera`.
