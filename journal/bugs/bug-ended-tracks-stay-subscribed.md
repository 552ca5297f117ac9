# Bug: ended tracks use up a wildcard subscriber's limit

- **Found by** a reviewer (a model), by reading.
- **How it showed.** After 256 track names, a browser's wildcard matched no new track.
- **Cause.** The last hop let patterns match every track that had ever had a packet, for as long as any session listened to it.
- **Fix.** Patterns match only tracks with a packet in the last 3 s.
- **Test.** `LastHopTracks.EndedTracksLeaveRoomForANewOne`.
