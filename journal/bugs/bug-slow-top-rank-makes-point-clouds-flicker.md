# A slower top rank makes the other streams flicker in `PointCloudReceiver`

- **Found by:** An independent tester (a model).
- **Symptom:** A free-running 10 fps camera outranks a 15 fps one. In 8 s, 33 to 40 of about 160 point clouds held only
  one camera. It showed at three of five phases of the slower camera, and never with one that captures on the ticks.
- **Cause:** Since the [fix for a starved stream](bug-slow-top-rank-starves-faster-stream.md), a frame that misses
  the window gets an instant of its own. The faster streams stay granted if that instant holds no lower rank, and
  `PointCloudReceiver` keeps only the points of streams that are `between_captures`. By reading, the browser's
  `ViewState.keepsLastFrame` has the same gap, and docs/sdk.md advises it.
- **Fix:** Beside an instant that holds only slower cameras, the receiver and the viewer page keep the other granted
  streams. None of 157 clouds then lacked a camera. The page has a test in `scripted_viewer_test.ts`.
- **Rejected:** Refusing the faster streams as `between_captures` in such instants also worked, but gives a healthy
  stream a refusal several times a second, which `FreeRunningSlowerCameraTest` forbids.
- **Test:** `slow_top_rank_makes_point_clouds_flicker`.
