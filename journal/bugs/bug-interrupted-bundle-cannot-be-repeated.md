# An interrupted bundle command could not be repeated

Found by an independent tester (a model). After a full disk, 8 studios took 88 more runs.

**Cause.** The ledger listed credentials whose files were never written.

**Fix.** The files are written first, and removed after an error. After a crash, opening the space adds them to the
ledger. `bundle` names all missing credentials at once.

**Test.** `BundlesTest.ARunThatFailedToWriteACredentialCanBeRepeated`.
