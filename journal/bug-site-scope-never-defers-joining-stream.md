# Bug: with sync scope `site`, an inter-coded stream near the deadline never enters

- **Found by** an independent tester (a model). It is open. At these phases it appeared with
  [the deferral of frames](bug-site-scope-drops-middle-slower-camera.md): in 3 of 3 runs, and in none of 3 before.
- **Trigger.** A slower camera is ranked, and an inter-coded stream arrives 25 ms before its own deadline, but after
  that of its tick's earliest frame.
- **How it showed.** One stream, in some views rank 1, gets no frame and stays refused with `keyframe`.
- **Cause.** `get_next_capture_time` predicts a capture from the last delivered one. A stream without one is never
  deferred, so each of its frames is overtaken.
- **Tests.** `site_scope_never_defers_joining_stream` and `SiteScopeLossTest.ExpectedFailureDrops*`.
