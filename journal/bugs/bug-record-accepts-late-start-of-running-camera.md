# `record` accepted the loss of a stream's first 3 s

- **Found by:** An independent checker (a model), in check-recording.md.
- **Symptom:** If a running camera or the recorder had no gateway for the first 2 s, the recording was complete without
  those frames.
- **Cause:** Only a failed path between sites counted against the time to join.
- **Fix:** Any refusal of over 0.5 s counts, unless the first frame's sequence number shows that the camera has just
  started.
- **Test:** `StreamCompletenessTest.ARunningCameraThatIsOutOfReachDuringTheJoinFailsTheRecording`.
