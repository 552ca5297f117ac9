# A takeover stops a dead camera's outage counter

- **Found by:** An independent tester (a model).
- **Symptom:** `viewcast_camera_outage_seconds_total` stayed 0 on both gateways for the 120 s after a takeover in which
  the camera was dead. The problem `camera_offline` remained.
- **Cause,** by reading: `SiteMeter::record_cameras` counts from the last frame, and `frame_time` is `kNever` until the
  active gateway has received one.
- **Fix:** From 2 s after the gateway became active, it also counts while a camera without a frame does not publish.
- **Test:** `takeover_stops_camera_outage_counter` and `SiteMeter.CountsTheOutageOfACameraThatDiedBeforeTheTakeover`.
