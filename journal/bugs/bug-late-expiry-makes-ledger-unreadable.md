# A late expiry made the ledger unreadable

Found by an independent tester (a model). After `--expires 2999-12-31T23:59-05:00`, no command could open the space.

**Cause.** In UTC that is the year 3000, which the parser refused.

**Fix.** The limit applies to the time in UTC, and includes 3000-01-01, so such a ledger opens.

**Test.** `RestoredSpaceTest.TheLatestExpiryLeavesTheLedgerReadable`.
