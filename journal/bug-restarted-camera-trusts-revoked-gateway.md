# A restarted camera trusted a revoked gateway

Found by an independent tester (a model). With the valid gateway down, a restarted camera sent every frame through the
revoked one.

**Cause.** Clients held lists only in memory, and their bundles had none.

**Fix.** A client loads `revocations.crl` beside its credential. Its bundle has that file once a gateway of its site was
revoked. A client with old files that meets only the revoked gateway has nothing to learn from: the library writes no
files.

**Test.** `RestoredSpaceTest.ARevokedGatewayLosesTheTokenAndTheTrustOfRestartedClients`.

**Open.** Storing the list at the client was not attempted. `camera_with_old_bundle_trusts_revoked_gateway` shows that case.
