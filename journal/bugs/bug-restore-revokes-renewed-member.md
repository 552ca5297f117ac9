# A restore revoked a renewed member

Found by an independent tester (a model), as a regression of the recovery from bundles. With a backup taken between a
revocation and its renewal, `bundle` revoked the renewed credential, and its viewer got 0 of 15 frames.

**Cause.** The ledger is the same whether a member was revoked before the backup or after the restore. Only the second
must end a credential that the ledger lacks, and the merge always assumed it.

**Fix.** Each revoke command adds a unique line to `space/history.txt`, which `bundle` copies to `bundles/history.txt`.
Only a command that the bundles have not seen ends their unknown credentials. Earlier releases' commands add no line.

**Tests.** `RestoredSpaceTest.ARenewalOfARevocationInTheBackupIsValidUntilTheNextRevocation` and
`RestoredSpaceTest.RevokingASiteEndsAMemberThatIsNewerThanTheBackup`.
