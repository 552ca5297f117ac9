# An `available` track delivers nothing near its deadline

- **Found by:** A developer (a model), on a loaded machine. It also shows without load.
- **Symptom:** Over a link of 270 ms between references of 20 ms, no message arrived, and the track stayed `available`.
- **Cause:** A message is delivered only if its deadline is proved (delivery-gate.md), which the errors of both
  references prevent. The track's state compares only the route's delay with the deadline.
- **Open.** The messages cannot be delivered: the same packets and clocks also fit an age above the deadline. The state
  could be `unreachable`, if routes counted the clock error too. Not tried.
- **Test:** `timely_track_messages_are_dropped`.
