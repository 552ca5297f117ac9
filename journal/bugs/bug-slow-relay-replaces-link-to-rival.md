# A site closes its link to a rival for a relay that is too slow

Found by an independent tester (a model). It is a regression of [this fix](bug-site-keeps-rival-without-cameras.md).

**Symptom.** A site reached only the rival without cameras, and its path through the third site took 340 ms. For as long
as the cut lasted, the two sites lost each other's tracks (435 messages), and the rivals' viewer lost the site's stream
(339 frames, `path_too_long`). Before that fix, they lost no message and 3 frames.

**Cause.** `NeighborTable::list_superseded_claims` made the site close its link, whatever the relay's delay.

**Fix.** A neighbour reports a claim as superseded only if the delay through it is below the deadline.

**Limits.** By reading, the link still closes for a relay that lacks the capacity. [A later fix](bug-relay-leaves-no-time-for-encoding.md)
reserves time for encoding and transfer.

**Test.** `UnreachableRivalTest.LinkReturnsIfThePathThroughTheRelayExceedsTheDeadline`, and
`tests/known_issues/cases/slow_relay_replaces_link_to_rival.py`, which measures after the lost gateway's session has ended.
