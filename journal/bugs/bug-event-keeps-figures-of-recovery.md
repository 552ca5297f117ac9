# An event kept the description of the recovery

- **Found by** three independent testers (models).
- **Symptom:** "the uplink was full, but its newest estimate has room, with 4.0 of 20.4 Mbps", and "camera 0 is connected, but publishes
  nothing, lasted 46 s" for a camera that had not been started.
- **Cause:** the last observation of the highest cost gave the text, and a cost is often constant.
- **Fix:** an event has the description from the middle of its duration. The first observation would be wrong too: a killed camera is still connected.
- **Cost:** up to 90 descriptions in memory for each current problem.
- **Test:** `FaultHistory.EventOf*`.
