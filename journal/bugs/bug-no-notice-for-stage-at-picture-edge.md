# Bug: no notice for stage at picture edge

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The viewer page looks at a dancer's head, so the centre of her stage is outside the picture. Her cameras
  are killed.
- **How it showed.** The test expected a notice; got ''.
- **Cause,** by reading. `scene_description.ts` tests only one point of each stage.
- **Fix.** A stage is in view if any part of a box of a dancer's size at its centre is.
- **Test.** `web/tests/scripted_viewer_test.ts`.
