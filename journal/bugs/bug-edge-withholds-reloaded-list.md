# An edge did not pass on a revocation list that it got by a reload

Found by an independent tester (a model). If an edge's bundle was installed before the origin's, the edge below it served
the revoked viewer, native viewers still trusted a revoked edge, and the status named the edge as unconfirmed.

**Cause.** The host gave the list directly to the security provider. The same list from the parent was then not new, so the
edge sent neither the list nor its digest.

**Fix.** `Edge::update_revocation_list` takes the path of a list from a peer.

**Test.** `EdgeAccessTest.AListFromTheHostIsPassedOnAndConfirmed`.
