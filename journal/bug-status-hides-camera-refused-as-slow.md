# The status hides a camera that a viewer refuses as slow

Found by an independent tester (a model). Release 0.3.0 has it too.

**Symptom.** A camera publishes 400 ms after capture, of a deadline of 1,000 ms. A viewer refuses it with the cause
`slow_camera`, as docs/playout.md allows, and gets none of its frames. The status has `is_refused` false and no
`camera_slow`. It blames the viewer's Wi-Fi with `viewer_losing_frames`.

**Likely cause.** `Playout::list_unsynchronized_streams` reports only refusals with the reason `unsynchronized` to the
gateway, so `find_refusal` misses the viewer's others. A camera's `is_slow` needs half of the deadline.

**Not fixed.** Test: `status_hides_camera_refused_as_slow`.
