# Bug: the C# receiver shows a stream's last points for good once its frames are undecodable

- **Found by** an independent tester (a model).
- **How it showed.** A camera went on with another payload format. After 75 such frames, `PointCloudReceiver` still
  returned the last decodable frame's points as new, and listed no refusal.
- **Cause.** `KeepGrantedStreams` keeps the points of every granted stream that the instant did not append, and each
  instant restarts the stale timeout.
- **Fix.** An undecodable frame replaces its stream's points with none.
- **Test.** `point_cloud_receiver_freezes_undecodable_stream`.
