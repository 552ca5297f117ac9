# A bundle restored a withdrawn token

Found by an independent tester (a model). A token that was replaced on the gateway, as the manual said, worked again
after the next installation.

**Cause.** The installer replaced any token that differed from the bundle's.

**Fix.** It records the hashes of the tokens and browser credentials that bundles brought, and never puts one back over
its replacement. On a machine without that record, it keeps a file that is newer than the bundle's. It says when it
keeps one.

**Test.** `Sdk.installer`.
