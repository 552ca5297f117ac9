# `plan` ignores a slower camera's frame size

- **Found by:** An independent tester (a model).
- **Symptom:** A camera of 1 fps had frames of 300 kB, too large for an uplink of 6 Mbps. The viewer got nothing, and
  `plan` gave a quality of 1.0, so that no upgrade had a gain.
- **Cause:** `status_reader.cpp` does not read a layer's `period_ms`, so each camera's bit rate is spread over the
  space's ticks.
- **Fix:** None yet, and not attempted.
- **Test:** The expected failure `plan_ignores_slower_camera`.
