# Bug: `bundle` lifts a viewer's limit after a restore

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** A restore recovered a viewer's valid credential with `--sites`, and its earlier, revoked one
  without limits. After the next revocation, `bundle` issued a credential without limits, and gave no warning.
- **Cause.** A renewal copies the limits of the member's last ledger entry. `CredentialLedger::merge_records` appends
  recovered revoked credentials after the valid ones, so the last entry is not the newest.
- **Fix.** A recovered revoked credential goes before its member's valid one.
- **Test.** `tests/regressions/access/bundle_lifts_limit_after_restore.py`.
