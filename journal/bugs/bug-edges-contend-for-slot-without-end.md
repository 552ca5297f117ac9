# Edges take a studio's only slot from each other without end

Found by `search-faults --audience`, seed 7710058. After a cut had healed, three edges changed their parents 1,000 times in 12 s.
Their stale demands circulated, so the origin never released a stream.

**Cause.** An edge left a parent at any offer without a slot, also at one that the parent had sent before it saw the edge's selection.
The edge then held the slot for a moment, which sent such an offer to the others.

**Fix.** After a selection, a full parent stays usable for one round trip and 30 ms, until its answer has arrived. Also denying the slot
to a refused child for 1 s was tried, and changed nothing in 150 timings of the cut.

**Test.** `EdgeFailover.EdgesThatRequestAStudiosOnlySlotTogetherSettleAtOnce`, which had 66 changes for each edge.
