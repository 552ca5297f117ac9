# A restored space issues a credential that is already revoked

Found by an independent tester (a model). In a space that had once been copied, a viewer was revoked after a backup.
After the restore, and before the gateways' lists were copied, `credential issue` exited with 0 and `credential list`
called the new credential valid, but the gateway refused it. Release 0.3.0 accepts it.

**Likely cause.** `CredentialLedger::find_open_generation` reuses a generation whose group the gateways' lists revoke.

**Attempt.** The restored backup equals the copy that revoked the member, so both derive the same generations. Giving each copy
a generation of its own, which it never revokes, cures this. It was rejected, because a second restore of that backup could
then no longer revoke the first one's credentials, and a leak is worse than a refusal. The manual's steps copy the lists
first. After that copy, `bundle` sees the revocation and issues a new credential.

**Fix.** [Generations are now times](bug-restore-in-place-hides-renewed-credential.md), so a new credential
is later than every revoked group. Test: `restored_space_issues_revoked_credential`.
