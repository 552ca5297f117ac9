# Release 0.2.0 could not open a ledger that had a guest

Found by an independent tester (a model). After a rollback, `credential revoke` and `bundle` failed on the key
"expires".

**Cause.** Release 0.3.0 added keys to format version 1.

**Fix.** Limits are stored in `limits.json`, and also read from the credential files. The first command that writes
moves them there.

**Test.** `RestoredSpaceTest.ARenewalKeepsLimitsThatTheLedgerFileOmits`.
