# Bug: point cloud receiver flickers

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The C# PointCloudReceiver, which the Unity component uses, shows a 15 fps camera and a healthy 5 fps
  camera.
- **How it showed.** The test expected 200 points in all 61 point clouds; got that in 20: [100, 100, 200, 100, 100, 200,
  100, 100, 200].
- **Cause.** Each instant replaces all points (`PointCloudReceiver.cs`).
- **Fix.** The receiver keeps a stream's points while that stream is between captures.
- **Test.** `tests/known_issues/cases/point_cloud_receiver_flickers.py`.
