# Bug: keyframe requests exceed limit

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Eight viewers each turn every 0.5 s toward or away from an inter-coded camera with three layers. Half of
  them accept partial frames.
- **How it showed.** The test expected at most 45 requests for each layer in 241 frames; got [66, 69, 69].
- **Cause.** A request for all layers at once had its own token bucket, beside that of each layer.
- **Fix.** It now also uses the credit of every layer. The layers' own requests wait for it, so that they cannot starve it.
- **Cost.** After the burst, a viewer of whole frames may wait up to 6 frames for credit that other viewers have used.
- **Test.** `PublisherLayersTest.JointAndSingleRequestsShareTheLimitOfEachLayer`. It replaces a case that ran in real
  time, and that passed after the fix.
