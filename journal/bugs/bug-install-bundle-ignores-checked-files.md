# The installer checked files that it did not install

Found by an independent tester (a model). A bundle with its TLS certificate passed the check, and the gateway then could
not start.

**Cause.** Only five file names were installed.

**Fix.** Every file of the archive is installed.

**Test.** `Sdk.installer`.
