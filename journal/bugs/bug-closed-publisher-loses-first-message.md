# A reliable subscriber gets neither a message nor a gap

- **Found by:** An independent tester (a model).
- **Symptom:** A script created a `TrackClient`, published one cue and closed it. Each call succeeded, and the
  subscriber got nothing.
- **Cause:** `viewcast_track_client_destroy` does not wait for undelivered messages, and no public call tells whether a
  gateway has them.
- **Fix:** Open.
- **Test:** `KnownIssue.closed_publisher_loses_first_message`.
