# Bug: `record` calls a take complete that lost its last cues in an outage

- **Found by** an independent tester (a model). It is open, and 0.3.0 has it too.
- **Promise.** `record` exits with 1 if a sparse track may have lost messages for over `--max-gap-s`, by default 2 s.
- **Trigger.** The link to the track's site is down for 4 s, and no cue follows the outage. A pause or a restart of that
  site's only gateway did the same, in one run each.
- **Expected and actual.** The take should have all 8 cues, or the exit code 1. Every run had 1 cue and the exit code 0.
  An outage of 8 s was reported as a gap of 5.0 s.
- **Cause.** The gateway lists the track as available for the first 3 s of the outage.
  `TrackCompleteness::record_availability` in `track_completeness.cpp` counts an outage only from the end of that listing.
- **Test.** The case `record_misses_cues_in_short_outage`.
