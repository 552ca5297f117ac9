# Bug: point cloud receiver forgets refusal

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The C# PointCloudReceiver (Unity's path) ranks a/0, which is offline, above a/1. The viewer turns to a/2
  and back within 20 ms.
- **How it showed.** The test expected a/0 in Refusals; got 0 entries for a/0 after 8 s and 120 instants without it.
- **Cause.** `PointCloudReceiver.cs` removes a status at ViewSent. It lasts "until neither the view in
  effect nor the latest view has the stream" (docs/sdk.md), so the library does not repeat it. `view_state.ts` has the
  right rule. By reading, the reverse also holds: a stream of the old view that is refused after ViewSent stays listed
  until the next ViewSent.
- **Fix.** A status lasts until neither the view in effect nor the latest view has the stream.
- **Test.** `tests/known_issues/cases/point_cloud_receiver_forgets_refusal.py`.
