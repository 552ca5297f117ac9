# A replaced gateway keeps sending after a confirmed `air off`

Found by an independent tester (a model). A gateway was started at a new address beside its old process, which kept
serving an outside viewer.

**Cause.** The peers refused the older process without telling it why, so it heard of no `off` and no revocation.

**Fix.** A peer sends a sealed notice when it evicts or refuses the older process, whichever side dialed. That process
disconnects its clients, and stays closed until a peer accepts a new session and has sent its air state and revocations.
It does not exit, so a second start by mistake does no lasting harm, and no supervisor restarts it as the newest.
An `air off` at that process is not confirmed.

Its status is not active, `/healthz` says "replaced", and `air show` fails there. Before, it claimed to be active and on the
air.

**An older process that reaches nobody** gets no notice, and the others cannot tell it from a stopped one. So it must
close by itself: a gateway that has reached neither a sibling nor a running site for 3.2 s refuses outside viewers. The
cost: so does the survivor of a crash while every other site is unreachable, until `air on`.

**Not possible.** The older process has the same input as a gateway whose partners have all crashed, and its successor the
same as one whose predecessor is dead. Either the survivor closes, or `air off` never succeeds after a machine is
replaced, or the older process leaks. The rule closes the survivor only where that takes two failures. A site's only
gateway would lose its guests whenever the one other site crashes, and a site without others at each failover. Those
still leak, as do the first 3.2 s and two replaced siblings that reach only each other.

**Test.** `StartBarrierTest.AReplacedGatewayServesNobodyUntilItHasThePeersStateAgain`, `GatewayReplacementTest`,
`IsolatedGatewayTest`, and `test_a_replaced_gateway_claims_neither_a_role_nor_an_air_state`.

**Expected failure for the open part:** `replaced_only_gateway_leaks` in `tests/known_issues`.
