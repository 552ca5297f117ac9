# Bug: outside viewers cost other site frames

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Another studio needs 36% of a studio's uplink, which is less than its half. Six viewers at home then ask
  for more than the rest.
- **How it showed.** The test expected 291 of 300 frames at each rank; got [277, 274, 266, 254].
- **Cause.** Frames and probes for outside viewers were charged to the uplink, but not paced to it. They left in bursts
  at the LAN's rate, ahead of the frames for other sites.
- **Fix.** Frames for outside viewers wait in the uplink's queue and obey its pacer, at a hundredth of their priority.
  Their probes use the uplink's probe budget.
- **Cost.** An outside viewer's frames leave no faster than the estimated uplink.
- **Test.** `OutsideViewerTest.FramesArePacedToTheUplink`.
- **Second cause.** Pacing alone left 291 of 300 frames at rank 4, because an outside viewer's layer 0 displaced a
  site's layer 1. Outside viewers' frames now give way first, except for
  [layer 0 within their share](bug-outside-viewer-loses-layer-0-share.md). That part has no test of its own.
