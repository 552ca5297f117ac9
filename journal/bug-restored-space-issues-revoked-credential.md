# A restored space issues a credential that is already revoked

Found by an independent tester (a model). In a space that had once been copied, a viewer was revoked after a backup.
After the restore, and before the gateways' lists were copied, `credential issue` exited with 0 and `credential list`
called the new credential valid, but the gateway refused it. Release 0.3.0 accepts it.

**Likely cause.** `CredentialLedger::find_open_generation` reuses a generation whose group the gateways' lists revoke.

**Not fixed.** Expected failure: `restored_space_issues_revoked_credential`.
