# A takeover loses messages of fast tracks

- **Found by:** An independent tester (a model), as a lead: an outside subscriber lost 18 messages of a track of 500 a
  second in one of two crashes of the source's gateway.
- **Symptom:** In the simulator, 15 such tracks each lose 8 or 9 messages in a takeover, also for an inside subscriber.
- **Cause:** The successor sends all retained packets in one turn. A peer's event queue held 256 events, and dropped the
  oldest unsent. Four copies for an outside subscriber reach that with 64 packets.
- **Fix:** The queue holds four copies of the most packets that a standby retains. Each turn still empties it.
- **Test:** `TrackBurstTest.ATakeoverLosesNoMessageOfManyFastTracks`.
