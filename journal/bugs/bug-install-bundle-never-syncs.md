# The installer never synchronized its files

Found by an independent tester (a model). strace showed no sync before "reloaded". No power cut was made.

**Cause.** It wrote keys and the list in place.

**Fix.** Each file is written under a new name, synchronized and renamed, and its directory synchronized.

**Test.** `Sdk.installer`.
