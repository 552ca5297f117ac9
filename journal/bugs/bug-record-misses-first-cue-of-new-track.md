# `record` exits with 0 without a new track's first cue

- **Found by:** An independent tester (a model).
- **Symptom:** A cue track started at another site during a take with a wildcard. The first of its two cues preceded the
  subscription, and was not delivered. `record` printed "1 messages, 0 lost", and exited with 0.
- **Cause:** `TrackCompleteness::record_idle_report` assumes that the messages before a track's first report precede the
  recording, also for a track that was first listed during it. `record_message` counts them only from the second
  recorded message on.
- **Fix:** `get_initial_loss` dates the messages before a track's first report or message, without waiting for a second
  message. As before, that gap is at most the part of the take in which the track was unlisted, and one within
  `--max-gap-s` passes. The summary counts those messages in either case. The cue itself stays undelivered, since nobody
  had subscribed.
- **Test:** `record_misses_first_cue_of_new_track`,
  `TrackCompletenessTest.AnIdleReportRevealsTheLossOfANewTracksFirstCue` and
  `.ANewTracksOnlyMessageRevealsTheLossOfItsFirstCue`.
