# A revoked site kept its token

Found by an independent tester (a model). The token of a revoked bundle put the renewed site on the air.

**Cause.** `bundle` reused the site's token file.

**Fix.** Revoking a gateway or site removes that file, so the next bundles have a new token. The command also names a
browser credential that is still valid.

**Test.** `RestoredSpaceTest.ARevokedGatewayLosesTheTokenAndTheTrustOfRestartedClients`.
