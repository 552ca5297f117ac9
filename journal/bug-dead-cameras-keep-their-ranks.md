# Bug: dead cameras keep their ranks

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A viewer's pose ranks three of a studio's six cameras, and those three are killed.
- **How it showed.** The test expected frames of a live camera; got 0, with the ranking ['a/0', 'a/1', 'a/5'].
- **Cause,** by reading. `ranking_source.cpp` ranks without regard to refusals. The viewer page then describes the whole
  studio by those cameras (`notices.ts`). Cameras that are off the air do the same.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/dead_cameras_keep_their_ranks.py`, an expected failure.
