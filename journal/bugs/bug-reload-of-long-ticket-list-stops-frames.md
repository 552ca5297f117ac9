# A reload with a long list of revoked tickets stopped all frames

Found by an independent tester (a model). With 760,000 ids, every spectator had a gap of 0.6 to 1.1 s at each reload.

**Cause.** The protocol thread copied a hash set with one allocation for each id, and destroyed two. A frame loop could release the last reference too.

**Fix.** `TicketIdSet` holds the sorted ids in two allocations, which its copies share. The reload's thread builds it. In the tester's script, the
median longest gap is now 74 ms, against 73 ms with 1,000 ids (one run each). A lookup is a binary search instead of a hash.

**Test.** `TicketGateTest.ACopyOfTheRulesSharesTheRevokedIds`. It uses the new type, so it cannot run on the old code.
