# A restored backup restored a withdrawn token

Found by an independent tester (a model). After a restore, or a revocation by serial, a revoked gateway's token undid a
confirmed `air off`.

**Cause.** Only `revoke gateway` and `revoke site` removed the token, and `bundle` always preferred the one in `space/`.
The installer did not record the hash of a token that release 0.3.0 had installed.

**Fix.** The token is removed whenever the stored ledger gains a revoked gateway. `bundles/history.txt` has the hashes of
replaced tokens, which `bundle` never uses again. The installer records each file that it replaces.

**If `bundles/` is lost too**, nothing records the replacement. `space/history.txt` therefore has the birth time of each
token's file, which no restore can reproduce. A token that neither this nor a bundle confirms is replaced. Replacing it
whenever `bundles/` is absent was rejected, because operators delete that directory. The cost: bundling a copy of
`space/`, or one last bundled by 0.3.0, into an empty directory gives new tokens. A restored disk image, or a backup that
also has the older `bundles/`, is the same as the original was, so the manual keeps the manual step.

**Tests.** `RestoredSpaceTest.TheTokenOfAGatewayRevokedBySerialNeverReturns`,
`RestoredSpaceTest.ATokenThatIsNewerThanTheBackupIsKept`,
`RestoredSpaceTest.AReplacedTokenDoesNotReturnIfTheBundlesAreLostToo` and `test_a_token_that_release_0_3_0_installed_stays_withdrawn`.
