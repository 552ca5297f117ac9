# Bug: mistyped stage called disconnected

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The viewer page's address names a stage that the space has never had.
- **How it showed.** The test expected no claim of a disconnection; got 'typo is disconnected.'.
- **Cause,** by reading. `notices.ts` has one text for every name that the layout lacks, also for a site that a guest
  may not see.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/mistyped_stage_called_disconnected.py`, an expected failure.
