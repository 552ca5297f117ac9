# Bug: point cloud receiver keeps an unranked refusal

- **Found by** an independent tester (a model), in the changes for 0.4.0.
- **Trigger.** A C# application clears a view that has a refused stream.
- **How it showed.** `PointCloudReceiver.Refusals` still held that stream's message 5 s later, although nothing was ranked.
- **Likely cause.** Only an instant calls `SetEffectiveView`, and an empty view has none. The previous view therefore
  counts as in effect until a later one delivers.
- **Fix.** An empty view takes effect when it is sent, as in `ViewHistory`.
- **Test.** The case `point_cloud_receiver_keeps_unranked_refusal`.
