# Bug: cameras of 15 and 30 fps on one sync master do not share an instant

- **Found by** an independent tester (a model). It showed in 3 of 3 runs, and in 1 of 3 before
  [the viewer's fix](bug-site-scope-faster-camera-displaces-its-site.md).
- **Trigger.** Both are intra-coded, and the ticks follow other sites' rigs, 33 ms from the camera of 15 fps.
- **How it showed.** With sync scope `site`, the lower rank gets none of 150 frames. Its refusal says "wire both to one
  sync master".
- **Cause.** The publisher of 30 fps selects the exposure nearest to the tick, which is the one that its partner
  lacks. The viewer never receives the other exposure.
- **Fix.** The gateway sends the new state `RigPartner` to a faster camera that exposes within 2 ms of a camera with the
  space's rate. If the tick's exposure is over 28 ms from the partner's, the publisher selects both, and each viewer
  takes the one that fits its view. Six views in both scopes then got every instant, with and without
  `select_exposure`, and with inter coding. Before, two or three of the six lacked a stream.
- **Rejected.** Selecting only the partner's exposure moves the refusal to the viewers of that camera and another rig.
- **Cost.** Such a camera encodes and sends twice as many frames, also for the 2 s until the ticks follow a new rig. A
  camera or a gateway of 0.3.0 keeps the old behaviour.
- **Tests.** `selected_exposures_miss_rig_partner`, `RigPartnerTest` and
  `CameraSessionsTest.ReportsARigPartnerOnlyToAFasterCameraThatExposesWithIt`.
