# An `available` track delivers nothing near its deadline

- **Found by:** A developer (a model), on a loaded machine. It also shows without load.
- **Symptom:** Over a link of 270 ms between references of 20 ms, no message arrived, and the track stayed `available`.
- **Cause:** A message is delivered only if its deadline is proved (delivery-gate.md), which the errors of both
  references prevent. The track's state compares only the route's delay with the deadline.
- **Delivery cannot be fixed.** The same packets and clocks also fit an age of 310 ms, and a late message breaks a promise.
- **Fix of the state:** A track whose messages have all arrived late for 1 s is `unreachable`, until one is timely. The
  subscriber and its gateway, which both drop late messages, each apply `LatenessDetector`. The track stays subscribed.
  Adding the clock error to routes was rejected: it repeats the subscriber's proof, omits the publisher's own delay, and
  a wrong estimate would stop a working track.
- **Tests:** `LateTrackTest` replaces the real-time case `timely_track_messages_are_dropped`, which passes now. See also
  `*.ATrackIsUnreachableOnlyWhile*`.
- **Remaining,** by reading: the state stays `available` before a subscription. Lateness upstream has its own file,
  bug-track-late-at-relay-stays-available.md.
