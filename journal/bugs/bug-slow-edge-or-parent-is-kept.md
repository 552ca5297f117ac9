# A browser keeps a slow edge, and an edge needs 4 to 8 s to leave a slow parent

Found in the [runs on many machines](../where-the-time-goes.md), as gaps of up to 16 s that began and ended at the same edge.

**Cause.** A browser counted every heartbeat as health. An edge waited as long to leave a parent with late frames as to find a nearer one.

**Fix.** A browser [moves to its standby](../browser-retries.md#moves) when its edge starves it. An edge's delay before a move is an
eighth as long while frames are late.

**Test.** `BrowserClientTest.LeavesAnEdgeThatAnswersPromptlyButWhoseFramesAreLate` and
`EdgeFailover.AnEdgeLeavesAParentWithin2SOfItsFirstLateFrames`. `StaysThroughShortGapsAndWhileTheCauseIsUpstream`,
`DoesNotRepeatAMoveThatHasNotHelped` and `APageThatStallsDoesNotBlameItsEdgeForLateFrames` guard against needless moves.
