# Bug: with sync scope `site`, a distant lower rank costs higher ranks their frames

- **Found by** an independent tester (a model). [The fix for a distant top rank](bug-site-scope-loses-distant-top-rank.md)
  caused it, so no release has it.
- **Trigger.** Rank 1 arrives after 270 of 300 ms. Rank 2, of another site, captures 32 ms later and arrives after 285 ms.
- **How it showed.** Rank 1 got 10 to 37 of 240 frames, and 238 before that fix. Beside a distant lower rank of 25 fps,
  an inter-coded rank 1 that arrives after 220 to 245 ms got 107 to 200.
- **Cause.** The tick's boundary minimized the largest overrun, whichever site then had it.
- **Failed attempt.** Refusing every move that raises any site's overrun left the losses beside 25 fps. There, the lower
  rank's overrun also prevented the move to the largest gap, which the top rank needed.
- **Fix.** In both decisions, `Synchronizer::harms_higher_rank` rejects a boundary that helps a lower rank and reduces a
  higher one's slack to under 50 ms. Rank 1 now gets 239 or 240 frames in both cases.
- **Cost.** Such a lower rank loses its frames again, as before that fix, at times although both would just fit.
- **Remaining.** In 3 of 5 repeated random sets with mixed rates and several sites near the deadline, some stream still
  got 19 to 79 fewer of 240 frames than before that fix, in one of them the top rank (23). The cause was not traced.
- **Tests.** `SiteScopeSweepTest.TheBoundaryDoesNotMoveForALowerRankAtTheCostOfAHigherOne`, and
  `distant_lower_rank_costs_higher_ranks`, which depends on real time. The case of 25 fps has no test.
