# Bug: dead cameras keep their ranks

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A viewer's pose ranks three of a studio's six cameras, and those three are killed.
- **How it showed.** The test expected frames of a live camera; got 0, with the ranking ['a/0', 'a/1', 'a/5'].
- **Cause.** `ranking_source.cpp` ranks without regard to refusals. The viewer page then describes the whole
  studio by those cameras (`notices.ts`). Cameras that are off the air do the same.
- **Fix.** The coverage ranker skips streams that the gateway reports as `offline`, unless all of a site's are. The
  viewer lists them as retained, so it keeps getting their status, and ranks without hysteresis when one returns.
  `contribution` stays the scenarios' formula.
- **Test.** `OfflineRankingTest`, which replaces the tester's real-process case.
