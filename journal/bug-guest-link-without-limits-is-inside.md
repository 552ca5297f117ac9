# A guest's link without limits counts as inside

Found by an independent tester (a model). A nearby visitor watched a studio that was off the air.

**Cause.** A guest was recognized only by the limits of its credential.

**Fix.** The web bridge tells the gateway that a browser came with a guest's link.

**Limit.** In a native client, the same credential cannot be told from a studio viewer's.

**Test.** `AccessControlTest.ABridgedViewerIsWhereItsBrowserIs`.
