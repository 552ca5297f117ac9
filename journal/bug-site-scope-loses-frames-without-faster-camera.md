# Bug: sync scope `site` loses frames if every ranked camera is slower than the space

- **Found by** an independent tester (a model). It is open, and 0.3.0 has it too.
- **Promise.** Scope `site` gets every studio, and `record` omits only frames that miss their deadline.
- **Trigger.** Free-running cameras of 10 fps at two or three sites, and no ranked camera of the space's 15 fps.
- **How it showed.** Three takes had 129 to 146 of each camera's 150 frames, and `record` exited with 0. Inter-coded streams
  delivered 32 to 63% of their frames. With a camera of 15 fps beside them, each had 149 or 150.
- **Likely cause.** If all delivered streams are slower, `Synchronizer::record_instant` still centres each site's window
  on its last frame, as in the [earlier bug](bug-site-scope-loses-frames-of-10-fps-camera.md).
- **Test.** The expected failure `site_scope_loses_frames_without_faster_camera`.
