# A reliable subscriber gets nothing over a route that exceeds the deadline

- **Found by:** An independent tester (a model).
- **Promise:** A reliable subscriber gets a message that misses the deadline with `is_late`, and learns of every message
  that it misses (docs/tracks.md).
- **Symptom:** Over two links of 170 ms, without a fault, a subscriber got 0 of 938 messages and no gap. The track was
  listed as `unreachable`, with `pending_message_count` 0. A track in the state `bandwidth` gave the same result.
- **Cause:** By reading, `DataTrackService::forward_packet` sends subscribers no late packet or idle report, and only
  those create the `DataReliableBuffer` that sends requests.
- **Fix:** The catalog creates the buffer. While the route carries no live packets, the buffer keeps requesting the next messages.
- **Test:** `ReliableTrackTest.FetchesEveryMessageOverARouteThatMissesTheDeadline`.
