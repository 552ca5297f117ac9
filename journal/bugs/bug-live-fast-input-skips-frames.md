# `--live` dropped most frames of a fast input

- **Found by:** An independent tester (a model).
- **Symptom:** 65 of 600 main frames arrived. Frames published on arrival also ignored the capture time of their
  `framed` header (live-camera-ignores-header-capture-time).
- **Cause:** The rate was measured after the backlog had dropped frames, so it never counted as faster than the space.
  The estimate overwrote the stated time.
- **Fix:** The reader measures the rate, and keeps both times.
- **Test:** `InputReaderTest.ALiveInputKeepsItsStatedTimesAndItsRateIncludesDroppedFrames`.
