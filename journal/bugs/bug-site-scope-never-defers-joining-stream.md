# Bug: with sync scope `site`, an inter-coded stream near the deadline never enters

- **Found by** an independent tester (a model). At these phases it appeared with
  [the deferral of frames](bug-site-scope-drops-middle-slower-camera.md): in 3 of 3 runs, and in none of 3 before.
- **Trigger.** A slower camera is ranked, and an inter-coded stream arrives 25 ms before its own deadline, but after
  that of its tick's earliest frame.
- **How it showed.** One stream, in some views rank 1, gets no frame and stays refused with `keyframe`.
- **Cause.** `get_next_capture_time` predicted a capture from the last delivered one. A stream without one was never
  deferred, so each of its frames was overtaken.
- **Fix.** It predicts from the last delivered or dropped frame. An excluded stream causes no deferral.
- **Remaining limit.** A frame within 33 ms of its own site's earlier frame is not deferred, and is lost if it arrives
  after that frame has expired. A unit sweep at 275 ms of latency showed this at distances of 20 to 32 ms.
- **Tests.** `SiteScopeSweepTest.DefersAStreamThatHasNotBeenDeliveredYet` and `SiteScopeLossTest.DeliversFramesNear*`.
  `site_scope_never_defers_joining_stream` was correct in 3 of 4 runs. In the other, on saturated cores, the 5 fps
  camera had 21 of 50 frames, probably by that limit: it has 15 ms to spare. The case therefore stays `intermittent`.
