# An empty list in a bundle erased the revocations

Found by an independent tester (a model). `bundle` and the installer exited with 0, and the restarted gateway served a
revoked viewer.

**Cause.** `bundle` copied the list unchecked, an empty file equalled "no list", and the installer overwrote the stored
list.

**Fix.** `bundle` signs the list anew. `--check` refuses a damaged list. The installer puts the list beside the gateway
file.

**Test.** `RestoredSpaceTest.UnknownSerialsFromAListOrACommandStayRevoked`,
`RevocationFileTest.ADamagedFileWithoutACopyPreventsTheStart`.
