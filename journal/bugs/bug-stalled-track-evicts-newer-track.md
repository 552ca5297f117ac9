# Bug: stalled track evicts newer track

- **Found by** an independent tester (a model), on 0.3.0.
- **How it showed.** By reading: an older publisher that returned from a stall took the share of a track that had been
  admitted meanwhile.
- **Cause.** Tracks were admitted anew in each update, by start time.
- **Fix.** A track that is refused or silent moves to the end of the admission order. A gateway that starts later orders
  by start time, so a takeover by it can still change which track is refused; the publisher is told.
- **Test.** `DataTracksTest.ATrackThatReturnsFromAStallDisplacesNoAdmittedOne`.

## After a takeover

- **Symptom.** A successor that had started after the stall admitted the older track, and refused the running one.
- **Fix.** A publisher tells every gateway whether its active one refuses it (`DataPublication::is_refused`), and each
  orders such a track last.
- **Test.** `TrackAdmissionTest.ASuccessorThatStartedLaterKeepsTheRunningTrack`.

## If the publisher reports no refusal

- **Symptom.** The same, if the publisher runs 0.3.0 or returns only after the takeover, or after a lone gateway's restart.
- **Fix.** A publisher that appears over 2 s after a gateway's first admission counts as new. A standby puts the tracks
  first whose packets a sibling passes on.
- **Tests.** `TrackAdmissionTest.APublisherThatReturnsAfterTheTakeoverDisplacesNoRunningTrack` and `DataTrackTakeoverTest`.
- The first 2 s after a lone gateway's restart are in bug-running-track-refused-after-restart.md.
