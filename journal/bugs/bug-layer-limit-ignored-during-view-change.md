# Bug: layer limit ignored during view change

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A viewer's new view waits for a key frame, so the old view stays in effect. It limits the old view's
  stream to 1 layer.
- **How it showed.** The test expected 1 layer in each frame; got 2 layers in 25 of 25 frames.
- **Cause.** Playout got limits only for the latest ranking.
- **Fix.** Limits also apply to the streams that are leaving the view. They can only fall there, since the gateway sends no
  further layer of such a stream.
- **Test.** `ViewerCoreTest.AppliesALayerLimitToAStreamThatIsLeavingTheView`. It replaces a case that ran in real time.
