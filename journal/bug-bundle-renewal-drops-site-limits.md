# A renewal dropped a viewer's limits

Found by an independent tester (a model). A `--sites lon` viewer received nyc after `bundle` had renewed it. Conversely,
an expired guest who was added to `viewers` got the expired credential without a message
(`bundle_keeps_guest_limits_for_member`).

**Cause.** The space file has no limits, and `bundle` ignored those in the ledger.

**Fix.** A renewal keeps the last credential's limits. `bundle` never widens access by itself: for a member with an
expiry it prints the commands that lift it.

**Test.** `RestoredSpaceTest.ARenewalKeepsLimitsThatTheLedgerFileOmits`.
