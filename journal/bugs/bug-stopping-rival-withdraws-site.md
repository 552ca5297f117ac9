# Stopping the unused rival takes its site out of the space

Found by an independent tester (a model). SIGTERM to the unused one of two active gateways cost 1.6 s of frames.

**Cause.** It heard no sibling and announced that the site leaves. The other sites then closed their sessions to all of
its gateways.

**Fix.** A departure is ignored while the link follows another gateway of that site, and no departure closes sessions.

**Test.** `PartialCutTest.StopOfTheUnusedRivalLeavesItsSiteInTheSpace`.
