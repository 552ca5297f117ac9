# A third site brought back an ended `air off`

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** A site went off the air by itself, after 64 gateway restarts that each had an `off` and an `on`.
- **Cause:** Gateways passed on only the `off` commands in force at third sites. A site without a direct session never
  learned of their end, and its copy took effect once the source had forgotten the issuer.
- **Fix:** A gateway records which of those issuers each peer holds, and sends their end too.
- **Cost:** One more message to each such peer for each command. The format is unchanged.
- **Open:** A gateway that is stopped for all 64 restarts. Its copy cannot be told from an unconfirmed `off` without
  remembering every issuer, and in doubt `off` wins. Ignoring issuers below the generation of a forgotten one would leak: a
  gateway with an empty disk gives its confirmed `off` generation 1. A longer memory only moves the limit, and release
  0.3.0 would never confirm a ledger that it truncates.
- **Test:** `AirSwitchTest.ASiteBehindARelayDoesNotBringBackAnEndedOff`.
- **Expected failure:** `AirSwitchTest.ExpectedFailureALongStoppedSiteBringsBackAnEndedOff`.
