# Cues from off periods leave a track listed as unreachable

- **Found by:** An independent tester (a model), with real processes.
- **Symptom:** A studio publishes a cue in each of two off periods. After the second `air on`, another site's subscriber
  lists the idle track as `unreachable`, although its route is healthy. Without those cues it is `available`.
- **Cause:** By reading: `DataBuffer::record_published_message` counts each rise of an idle report's sequence that came
  without a message as a late arrival, whatever withheld the message. Two of them, 1 s or more apart, satisfy the
  `LatenessDetector`, and only a message resets it. Two outages or resubscriptions would do the same. Idle reports came
  after 0.3.0.
- **Fix:** A missing message counts as late only between two consecutive reports. An interruption also takes a report.
- **Remaining,** by reading: an interruption of under 0.75 s can fall between two reports.
- **Tests:** `off_air_cues_make_track_unreachable` and `DataSubscriberTest.MessagesOfOffPeriods*`.
