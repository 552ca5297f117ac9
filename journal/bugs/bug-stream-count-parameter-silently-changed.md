# Bug: stream count parameter silently changed

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The viewer page's address has streams=30.
- **How it showed.** The test expected 30, or a notice; got 24 and ''.
- **Cause,** by reading. `viewer.ts` assigns the parameter to a range input, which clamps it to 24 and turns text into
  13.
- **Fix.** The page names the valid range and the count in effect.
- **Test.** `web/tests/scripted_viewer_test.ts`.
