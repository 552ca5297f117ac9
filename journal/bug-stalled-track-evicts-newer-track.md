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
- **Remaining.** A publisher of 0.3.0 does not say so. Nor does one that is still stalled when the successor starts, and
  returns after the takeover.
