# Bug: cameras of 15 and 30 fps on one sync master do not share an instant

- **Found by** an independent tester (a model). It is open. It showed in 3 of 3 runs, and in 1 of 3 before
  [the viewer's fix](bug-site-scope-faster-camera-displaces-its-site.md).
- **Trigger.** Both are intra-coded, and the ticks follow other sites' rigs, 33 ms from the camera of 15 fps.
- **How it showed.** With sync scope `site`, the lower rank gets none of 150 frames. Its refusal says "wire both to one
  sync master".
- **Likely cause.** The publisher of 30 fps selects the exposure nearest to the tick, which is the one that its partner
  lacks. The viewer never receives the other exposure.
- **Test.** `selected_exposures_miss_rig_partner`.
