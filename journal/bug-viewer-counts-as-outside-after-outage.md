# Bug: a studio's viewer counts as outside after an outage

- **Found by** the fault search, seeds 91000562 and 91003766.
- **How it showed.** After a pause of the gateway or a cut of several seconds, a viewer on the LAN was refused a local
  stream with `last_hop_full`.
- **Cause.** Its `LanEvidence` had expired, so it counted as outside until three new round trips, and had to fit the uplink.
- **Fix.** A viewer whose packets are not being acknowledged stays undecided until 1 s after they are again. An undecided
  viewer gets nothing that is off the air, so privacy is unchanged.
- **Test.** `AccessControlTest.AnOutageThatOutlastsItsEvidenceDoesNotMakeAViewerAnOutsideOne`, and the two schedules
  `viewer_counts_as_outside_after_*`.
