# Bug: cameras of 15 and 30 fps on one sync master do not share an instant

- **Found by** an independent tester (a model). It is open. It showed in 3 of 3 runs, and in 1 of 3 before
  [the viewer's fix](bug-site-scope-faster-camera-displaces-its-site.md).
- **Trigger.** Both are intra-coded, and the ticks follow other sites' rigs, 33 ms from the camera of 15 fps.
- **How it showed.** With sync scope `site`, the lower rank gets none of 150 frames. Its refusal says "wire both to one
  sync master".
- **Cause.** The publisher of 30 fps selects the exposure nearest to the tick, which is the one that its partner
  lacks. The viewer never receives the other exposure.
- **Attempt, reverted.** The gateway sent the partner's exposure time to the faster camera, in a new state `RigPartner`.
  If the tick's exposure was over 28 ms from the partner's, the publisher selected both. Six views in both scopes then
  got every instant; before, two or three of them lacked a stream. But the camera sent twice as many frames, so
  [a stream that had fitted its uplink was refused](bug-rig-partner-exposures-overfill-uplink.md), even at rank 1.
- **Rejected.** Selecting only the partner's exposure moves the refusal to the viewers of that camera and another rig.
- **Not tried.** The additional exposures need an admission of their own, like a layer, so that a link can refuse them
  and keep the stream.
- **Test.** `selected_exposures_miss_rig_partner`.
