# `camera --live` states a capture time after the exposure

- **Found by:** The developer of the mode (a model).
- **Symptom:** A frame's age and an instant's spread are understated by the encoder's delay and up to 1.25 periods.
- **Cause:** The mode gives each frame the time of its tick. Most pipes do not state the exposure.
- **Fix:** A frame whose `framed` header states its capture time keeps it, and is published on arrival.
- **Test:** `tests/known_issues/cases/live_capture_time_is_late.py`.
- **Cost:** Such cameras can now be refused as unsynchronized, if they are. A header with the time 0 gets a tick.
- **Remaining:** Nothing in other pipes tells the exposure, and their arrival times would refuse unsynchronized 15 fps
  webcams ([pipe-cameras.md](../pipe-cameras.md)). `unstated_capture_time_is_late.py` is the expected failure.
