# A rolling upgrade blanks outside viewers

Found by an independent tester (a model). With one studio switched off, an upgrade from 0.3.0 cost outside viewers 2.9 s
of frames.

**Cause.** A sibling on 0.3.0 counted as still waiting, so the upgraded gateway took over during its own wait of 5 s.

**Fix.** The standby of such a sibling ends that wait after 1.8 s if another site has answered, which is the evidence on
which the sibling serves the same viewers.

**Limit.** If no other site answers, the wait stays 5 s, as in 0.3.0.

**Test.** `StartBarrierTest.TheStandbyOfAnOldSiblingServesOutsideViewersAfterAnEarlyTakeover`.
