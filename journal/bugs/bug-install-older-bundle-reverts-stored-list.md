# An older bundle reverted the stored list

Found by an independent tester (a model). After an older list was installed or copied over `gateway.revocations`, a
restart readmitted a revoked viewer (also `older_revocation_list_stays_on_disk`).

**Cause.** One file was both input and state, and the gateway wrote it only when its version changed.

**Fix.** The gateway keeps copies named by their hash, and repairs `gateway.revocations`. The installer saves the input
that it replaces. `--check` refuses a revoked credential, so an old bundle cannot replace a valid key.

**Test.** `RevocationFileTest.AnOlderOrEmptyStoredFileIsRepaired`, `Sdk.deployment`.
