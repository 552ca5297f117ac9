# The status hides a camera that a viewer refuses as slow

Found by an independent tester (a model). Release 0.3.0 has it too.

**Symptom.** A camera publishes 400 ms after capture, of a deadline of 1,000 ms. A viewer refuses it with the cause
`slow_camera`, as docs/playout.md allows, and gets none of its frames. The status has `is_refused` false and no
`camera_slow`. It blames the viewer's Wi-Fi with `viewer_losing_frames`.

- **Cause.** A viewer reported to its gateway only the refusals with the reason `unsynchronized`.
- **Fix.** It also reports those for a slow camera or a clock error, in the same field, which gateways of 0.3.0 read
  too.
- **Test.** `ViewerCoreTest.ReportsACameraThatItRefusesAsSlow`, which failed before the fix. It replaces the
  real-process case, which also passes with the fix.
- **Cost.** The fix is in the viewer, so viewers of 0.3.0 still hide the refusal.
