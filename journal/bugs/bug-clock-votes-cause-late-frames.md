# Clock votes spoiled a symmetric route

Also the fault schedule 47006500, and errors that added in quadrature.

**Found by** an independent tester (a model), the fault search and a reviewer (a model). With 18 ms of asymmetry on four other links,
a symmetric route gave late frames and instants of 37 ms. In the schedule, a voter's failover removed a correction of 21 ms.

**Cause.** A vote crosses two links, but replaced the direct estimate with the margin of one. Only corrections above 21 ms outlasted
their votes. The window admitted frames in phase whose worst case was 39 ms.

**Fix.** A vote replaces the estimate only beyond 31.5 ms, which no three links within the promise explain. Below that, the offset
moves part of the way and the error grows as much, so both are covered. Distinct votes are held. Errors add in full.

Plain sums alone lost a quarter of two streams while delays drifted. So after a route gets longer in both directions, a session now
takes the bound that a new one would have, and a fall of both directions is no step candidate.

**A regression of that fix.** One link with 30 or 60 ms of asymmetry cost lower ranks: 35 to 66% of ranks 3 to 6 arrived with 30 ms. The error
covered every offset that the direct link allows, though the vote's two links exclude those over 21 ms from the vote. The offset now moves
to 10.5 ms from the vote, and the error grows only by the vote's own. All six ranks then arrived with 20, 30 and 60 ms (real processes,
one run each). The test is `TimeTest.LinkWithModerateAsymmetryKeepsEveryStream`.

**Cost.** Ignoring votes below 7 ms altogether made `policed_uplink_recovers` miss its recovery by 74 ms; up to 1 ms is
therefore still applied, and added to the error. That schedule has little margin.

**Tests.** `TimeTest.VotesWithinThePromisedAsymmetryDoNotSpoilASymmetricRoute`, the regression schedule
`voter_fails_beside_an_asymmetric_link`, and `PlayoutTest.AddsAllWorstCasesAlsoForFramesInPhase`.
