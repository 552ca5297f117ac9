# Bug: sync scope `site` refuses a site's second slower camera

- **Found by** an independent tester (a model). It began when slower cameras
  [stopped setting a site's phase](bug-site-scope-loses-frames-of-10-fps-camera.md).
- **Promise.** Scope `site` gets every studio, and `record` omits only frames that miss their deadline.
- **Trigger.** Two cameras of 7.5 fps at one site capture 40 or 50 ms apart, and another site's camera of 15 fps captures
  between them. It showed at 5 of 14 such phases.
- **How it showed.** The lower rank stays refused with `phase_gap`, and the take has 0 or 1 of its frames. The build
  before that fix and 0.3.0 record all of them.
- **Cause.** Their site has no phase, so both frames lie in one tick. `Synchronizer::find_split_time` compares a
  slower camera only with faster ones, so neither gets an instant of its own.
- **Fix.** Beside faster streams, a slower camera sets its site's phase if its period is a multiple of the ticks'.
- **Tests.** `SiteScopeRatesTest.TwoSlowerCamerasOfOneSiteLoseNoFrame` and `site_scope_refuses_second_slower_camera`.
