# A damaged list was ignored at the start

Found by an independent tester (a model). A gateway with a truncated or unreadable list started without a log line and
served a revoked viewer.

**Cause.** The constructor dropped load errors, because an older list counted as one too.

**Fix.** An older list is no error. A damaged one prevents the start, unless it is a state file with an intact copy.
That costs availability until the operator repairs or removes the file.

**Test.** `RevocationFileTest.ADamagedFileWithoutACopyPreventsTheStart`.
