# `camera --live` states a capture time after the exposure

- **Found by:** The developer of the mode (a model).
- **Symptom:** A frame's age and an instant's spread are understated by the encoder's delay and up to 1.25 periods.
- **Cause:** The mode gives each frame the time of its tick. Most pipes do not state the exposure.
- **Fix:** None. True times would refuse unsynchronized 15 fps webcams ([pipe-cameras.md](pipe-cameras.md)).
  `--free-running` has them.
- **Test:** `tests/known_issues/cases/live_capture_time_is_late.py`, an expected failure.
