# A change of gateway.index forgot the revocations

Found by an independent tester (a model). Gateway 1 restarted as gateway 0 on the same disk, and served a revoked
viewer.

**Cause.** The index is part of the state file's name.

**Fix.** A gateway reads the lists of every index and spelling of its site.

**Test.** `RevocationFileTest.AListOfAnotherIndexIsLoaded`.
