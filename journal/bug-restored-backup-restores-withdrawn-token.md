# A restored backup restored a withdrawn token

Found by an independent tester (a model). After a restore, or a revocation by serial, a revoked gateway's token undid a
confirmed `air off`.

**Cause.** Only `revoke gateway` and `revoke site` removed the token, and `bundle` always preferred the one in `space/`.
The installer did not record the hash of a token that release 0.3.0 had installed.

**Fix.** The token is removed whenever the stored ledger gains a revoked gateway. `bundles/history.txt` has the hashes of
replaced tokens, which `bundle` never uses again. The installer records each file that it replaces. If `bundles/` is lost
too, nothing records a manual replacement or a gateway that is newer than the backup, so the manual has that step.

**Tests.** `RestoredSpaceTest.TheTokenOfAGatewayRevokedBySerialNeverReturns`,
`RestoredSpaceTest.ATokenThatIsNewerThanTheBackupIsKept` and `test_a_token_that_release_0_3_0_installed_stays_withdrawn`.
