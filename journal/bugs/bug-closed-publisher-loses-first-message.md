# A reliable subscriber gets neither a message nor a gap

- **Found by:** An independent tester (a model).
- **Symptom:** A script created a `TrackClient`, published one cue and closed it. Each call succeeded, and the
  subscriber got nothing.
- **Cause:** `viewcast_track_client_destroy` does not wait for undelivered messages, and no public call tells whether a
  gateway has them.
- **Fix:** It waits while a message of the last 3 s is undelivered. The time counts from the publication, so a command
  that has already waited, or that closes several clients, does not wait again.
- **Test:** `Regression.tracks.closed_publisher_loses_first_message`, and `test_closing_a_publisher_without_a_gateway_ends`.
- **Cost:** Closing just after a message takes until its acknowledgement. It takes up to 3 s without a gateway, or after a late
  message that no subscriber requests.
- **Remains:** A publisher that reaches no gateway in that time, or that is never closed, still loses its messages.
  Its caller [learns of it](bug-closed-publisher-hides-lost-messages.md).
