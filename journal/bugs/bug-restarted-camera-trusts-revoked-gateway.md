# A restarted camera trusted a revoked gateway

Found by an independent tester (a model). With the valid gateway down, a restarted camera sent every frame through the
revoked one.

**Cause.** Clients held lists only in memory, and their bundles had none.

**Fix.** A client loads `revocations.crl` beside its credential. Its bundle has that file once a gateway of its site was
revoked. A client also stores each list that it receives beside its credential, from a thread of its own that retries
every second. That costs one thread per client in a space with revocations, and closing a client waits for a pending write.
A client that was stopped during the revocation, or cannot write that directory, still needs its new bundle.

**Tests.** `RestoredSpaceTest.ARevokedGatewayLosesTheTokenAndTheTrustOfRestartedClients`, `ClientSecurityTest` and
`camera_with_old_bundle_trusts_revoked_gateway`.

**Why the rest cannot be fixed.** The stopped camera's files, and every packet from the revoked gateway, are the same as if
the other gateway had merely failed. There the camera must connect, for failover. Short-lived gateway credentials would
bound the time, but need an authority that is always online, and a studio must work without Internet access.

**Expected failure for the open part:** `stopped_camera_trusts_revoked_gateway`.
