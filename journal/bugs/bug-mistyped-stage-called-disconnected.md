# Bug: mistyped stage called disconnected

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The viewer page's address names a stage that the space has never had.
- **How it showed.** The test expected no claim of a disconnection; got 'typo is disconnected.'.
- **Cause,** by reading. `notices.ts` has one text for every name that the layout lacks, also for a site that a guest
  may not see.
- **Fix.** The page says that there is no such stage, and lists the possible causes.
- **Test.** `web/tests/scripted_viewer_test.ts`.
