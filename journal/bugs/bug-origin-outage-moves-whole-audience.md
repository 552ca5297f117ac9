# A short outage of the origin makes every browser change edges

Found by an independent tester (a model). After a pause of the origin of 1.5 s, up to 87% of the spectators of two busy edges had
gaps of 1 to 12 s for the next 20 s.

**Cause.** An edge without a parent asked all its browsers to move, and released its standbys, although the other edges had lost
the same origin. The request was never withdrawn. The handshakes and the double service then overloaded edges that had recovered.

**Fix.** The edge states whether it has a parent (`kParentState`), to its standbys too. The browser compares the two edges, and
moves only when its standby has had the advantage for 500 ms. If neither has a parent, it searches with its usual trials.

**Test.** `BrowserClientTest.NobodyMovesWhileAllEdgesLoseAndRegainTheirParents`. `LeavesAnEdgeWithoutAParentForItsStandby` and
`FindsTheOnlyEdgeWithAParent` guard the moves that must still happen.
