# Bug: a studio's viewer counts as outside after an outage

- **Found by** the fault search, seeds 91000562 and 91003766.
- **How it showed.** After a pause of the gateway or a cut of several seconds, a viewer on the LAN was refused a local
  stream with `last_hop_full`.
- **Cause.** Its `LanEvidence` had expired, so it counted as outside until three new round trips, and had to fit the uplink.
- **Fix.** A viewer whose packets are not being acknowledged stays undecided until 1 s after they are again. An undecided
  viewer gets nothing that is off the air, so privacy is unchanged.
- **Test.** `AccessControlTest.AnOutageThatOutlastsItsEvidenceDoesNotMakeAViewerAnOutsideOne`, and the two schedules
  `viewer_counts_as_outside_after_*`.

## On a busy Wi-Fi

Seed 83 lost its upper layers 10 s after the start. Behind 13 to 22 ms of aggregation few probes return within 10 ms, and
their interval grew to 700 ms while the evidence expired. The interval now stays at 50 ms until then. In 12 runs of that
scenario, viewers left the studio 2 times instead of 12. Cost: up to 20 pings a second for such a viewer. The test is
`wifi_viewer_loses_its_lan_evidence`.
