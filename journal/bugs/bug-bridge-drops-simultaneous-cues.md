# A bridge drops cues, and only its log says so

- **Found by:** An independent tester (a model).
- **Symptom:** Of 1,024 cues with one time, 320 reached a program behind a lossless line of 5 Mbit/s. It got no
  `/viewcast/error`.
- **Cause:** `Bridge::send_message` uses a non-blocking socket, and drops a message on `EAGAIN`.
- **Fix:** `CueDestination` queues up to 20,000 messages until its socket is writable. Those left at the exit count as dropped.
- **Test:** `Regression.recording.bridge_drops_simultaneous_cues`.
