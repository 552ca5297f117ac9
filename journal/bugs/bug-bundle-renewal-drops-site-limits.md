# A renewal dropped a viewer's limits

Found by an independent tester (a model). A `--sites lon` viewer received nyc after `bundle` had renewed it. Conversely,
an expired guest who was added to `viewers` got the expired credential without a message
(`bundle_keeps_guest_limits_for_member`).

**Cause.** The space file has no limits, and `bundle` ignored those in the ledger.

**Fix.** A renewal keeps the last credential's limits. The first fix only printed the commands that lift an expiry, and
still bundled a useless credential. Now a listed viewer whose credential has expired gets a new one with the same sites
and no expiry, and the old one is revoked. Whoever holds only the old one gains nothing.

**Tests.** `RestoredSpaceTest.ARenewalKeepsLimitsThatTheLedgerFileOmits` and
`RestoredSpaceTest.AListedViewerWhoseCredentialHasExpiredGetsOneWithoutExpiry`.
