# A replay delivered only previews

- **Found by:** An independent tester (a model).
- **Symptom:** A waiting viewer at another site got 0 to 5 of 120 main-layer frames.
- **Cause:** The take had one main key frame, at its start. The viewer did not get it, and the replay ignored its
  request for another.
- **Fix:** In the first 2 s, a request starts the streams again unless a recorded key frame follows within 1 s. Viewers
  that had the first frames see them twice. Repeating the key frame beforehand was rejected without a trial: the gateway
  would measure a rate of key frames only.
- **Test:** `ReplayTest` in `tests/sdk/test_recording_faults.py`.
