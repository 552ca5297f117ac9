# Bug: `record` calls a take complete that lost its last cues in an outage

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Promise.** `record` exits with 1 if a sparse track may have lost messages for over `--max-gap-s`, by default 2 s.
- **Trigger.** The link to the track's site is down for 4 s, and no cue follows the outage. A pause or a restart of that
  site's only gateway did the same, in one run each.
- **Expected and actual.** The take should have all 8 cues, or the exit code 1. Every run had 1 cue and the exit code 0.
  An outage of 8 s was reported as a gap of 5.0 s.
- **Cause.** The gateway lists the track as available for the first 3 s of the outage.
  `TrackCompleteness::record_availability` in `track_completeness.cpp` counts an outage only from the end of that listing.
- **Fix.** A silent publisher sends its last sequence number twice a second along the track's own routes. `record` counts a
  sparse track as complete only up to the last report that names no missing message. That covers a loss on any hop.
- **Rejected without a trial.** Backdating an outage by the link's timeout misses shorter outages, and fails takes that
  lost nothing. A sequence number in the catalog would resend the catalog for each cue.
- **Cost and limits.** A silent track sends 2 packets a second. The track `dancers`, and a publisher or its active gateway
  before 0.4.0, have no reports and keep the old verdict. So does a track that has never been silent for 0.25 s.
- **Test.** The case `record_misses_cues_in_short_outage`, and the tests of idle reports in `TrackCompletenessTest`.
