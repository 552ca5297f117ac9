# Distant idle viewers cause takeovers

Found by an independent tester (a model). Idle viewers 90 to 150 ms away made a standby replace a healthy gateway.

**Cause.** The active gateway pinged a client 40 ms before its evidence expired, so a client with a longer round trip
counted as lost in each cycle.

**Fix.** The ping leaves one round trip earlier.

**Test.** `PartialCutTest.DistantIdleViewerCausesNoTakeover`.
