# Other sites follow the rival with fewer clients

Found by an independent tester (a model). A standby that lost its sibling and three of four clients kept the site, and
those viewers got nothing.

**Cause.** Rivals were compared only by the kinds of client that they did not reach at all.

**Fix.** A contested gateway also states how many clients it reaches. A rival that has more for 220 ms is told to renew
its claim. The gap is now 0.56 s.

**Test.** `PartialCutTest.OtherSiteFollowsTheRivalThatReachesMoreClients`.
