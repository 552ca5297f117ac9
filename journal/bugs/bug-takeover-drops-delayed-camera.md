# A takeover drops the frames that are in a camera's pipeline

- **Found by:** An independent tester (a model), with real processes.
- **Symptom:** After a crash of the active gateway, other sites lose a camera's frames for as long as its publish delay,
  although they arrive in time. With a delay of 1.5 s and a deadline of 2 s the gap is 1.4 s. With the default deadline,
  150 ms and 60 frames a second, 12 inter-coded frames are lost, and none without the delay. Release 0.3.0 has it too.
- **Cause:** `Lifecycle::start_forest` lets the successor forward only frames that were *captured* later than two
  periods before the predecessor was last heard. A camera *publishes* earlier captures after the crash.
- **Fix:** The limit applies to the capture time plus the track's publish delay. The gap of 1.4 s became 0.08 s.
- **Cost:** A successor also resends the frames of one publish delay that its predecessor may have sent.
- **Test:** `takeover_drops_delayed_camera`.
