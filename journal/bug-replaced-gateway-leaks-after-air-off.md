# A replaced gateway keeps sending after a confirmed `air off`

Found by an independent tester (a model). A gateway was started at a new address beside its old process, which kept
serving an outside viewer.

**Cause.** The peers refused the older process without telling it why, so it heard of no `off` and no revocation.

**Fix.** A peer sends a sealed notice when it evicts or refuses the older process, whichever side dialed. That process
disconnects its clients, and stays closed until a peer accepts a new session and has sent its air state and revocations.
It does not exit, so a second start by mistake does no lasting harm, and no supervisor restarts it as the newest.
An `air off` at that process is not confirmed.

**Not possible.** An older process that reaches no other gateway cannot be told from a stopped one.

**Test.** `StartBarrierTest.AReplacedGatewayServesNobodyUntilItHasThePeersStateAgain`, `GatewayReplacementTest`.

**Expected failure for the open part:** `isolated_replaced_gateway_leaks` in `tests/known_issues`.
