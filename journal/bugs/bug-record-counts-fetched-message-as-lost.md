# `record` counted an exited publisher's fetched messages as lost

- **Found by:** A developer, in the output of `wildcard_recording_misses_restarted_site`.
- **Symptom:** The verdict said "2 lost" for a track with one message.
- **Cause:** An ended track is listed only while it has pending messages, so the recorder kept its last count above 0.
- **Fix:** Each polled message or gap lowers that count.
- **Test:** `APendingMessageThatArrivesAfterTheLastListingIsNotLost`.
