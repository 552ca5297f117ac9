# Bug: a failed fsync deletes credentials that the ledger lists

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** The directory's fsync failed after `ledger.json` had been replaced. Every later `bundle` exited
  with 2, and asked to restore or revoke each new member.
- **Cause.** `SpaceDirectory::issue_credentials` removes the new credential files after any error of `store_ledger`,
  also if the ledger already has them.
- **Fix.** It removes them only if the stored ledger lacks them.
- **Test.** `tests/regressions/access/sync_error_deletes_issued_credentials.py`.
