# `plan` ignores a slower camera's frame size

- **Found by:** An independent tester (a model).
- **Symptom:** A camera of 1 fps had frames of 300 kB, too large for an uplink of 6 Mbps. The viewer got nothing, and
  `plan` gave a quality of 1.0, so that no upgrade had a gain.
- **Cause:** `status_reader.cpp` does not read a layer's `period_ms`, so each camera's bit rate is spread over the
  space's ticks.
- **Fix:** The scenario gives such a camera the nearest whole number of ticks per frame, and frames that are as many
  times larger. The size ratio of key frames had the same mistake, and now uses the layer's period too.
- **Test:** `plan_ignores_slower_camera` and `SpaceRecording.KeepsTheFrameRateAndFrameSizeOfASlowerCamera`.
