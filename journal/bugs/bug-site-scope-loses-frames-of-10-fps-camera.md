# Bug: sync scope `site` loses frames beside a camera of 10 fps

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Promise.** Scope `site` gets every studio, and `record` omits only frames that miss their deadline.
- **Trigger.** A free-running camera of 10 fps and another site's of 15 fps, without a fault. `record` has this scope by
  default.
- **How it showed.** In 4 of 5 runs the take had 85 to 131 of 150 frames of the slower camera, and 161 to 206 of 225 of
  the other. Neither was refused for it, and `record` exited with 0. Cameras of 6 and 9.7 fps lost frames too, and those
  of 10.2, 11 and 12 fps did not.
  Another tester's inter-coded camera of 10 fps got 9 to 25 of 40 frames, with a false `clock_error`; it now gets all.
- **Cause.** In this scope `Synchronizer::record_instant` centres a site's window on the slower camera's last
  frame. Its next one follows after 1.5 or 2.5 periods, on the boundary of two ticks, and `get_window_start` returns
  before its rule for slower cameras if the site has a phase.
- **Fix.** A slower camera sets no site's phase beside faster streams, as in scope `space`.
- **Tests.** `SiteScopePhaseTest`, of whose 32 cases 24 failed before, and `site_scope_loses_frames_of_10_fps_camera`.
