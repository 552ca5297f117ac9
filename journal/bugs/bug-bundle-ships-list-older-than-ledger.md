# Bundles had a list older than the ledger

Found by an independent tester (a model). After an interrupted `credential revoke`, a credential was listed as revoked
and still worked.

**Cause.** The ledger was written before the list, and nothing compared them.

**Fix.** The list is written first, both are merged on opening, and `bundle` signs anew.

**Test.** `RestoredSpaceTest.ARevocationInOnlyTheLedgerOrTheListReachesTheBundles`.
