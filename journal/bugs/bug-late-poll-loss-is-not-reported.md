# Messages that expire before the poll do not make a track lossy

- **Found by:** An independent tester (a model).
- **Promise:** A track is `lossy` if this client has lost one of its messages within the last 2 s (tracks.h).
- **Symptom:** A live subscriber that did not poll for 1 s lost 36 messages, and the track stayed `available`.
- **Cause:** `DataBuffer::take_message` sets `loss_time_` only for a message that arrived late, and not for one that it
  drops because the poll is late.
- **Fix:** Every message that is dropped for its deadline counts as a loss at that time. A late poll still does not make the track
  `unreachable`.
- **Tests:** The case `late_poll_loss_is_not_reported`, and `ATrackIsUnreachableOnlyWhileItsMessagesKeepArrivingLate`, which had
  expected `available` after a late poll.
