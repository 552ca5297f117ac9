# Bug: source routing over lossy link

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Site c watches inter-coded layers of site a, and has an idle, lossless direct link. The link between a
  and a third site b loses half of its packets.
- **How it showed.** The test expected at least 405 of 450 frames with both layers at c; got 59 (450 with layer 0;
  missing layer causes: ['keyframe_wait', 'no_frames']).
- **Cause.** LinkReport has no loss figure (`routing_messages.h`, `source_router.cpp`), and derive_status
  (`source_router.cpp`) reports a failure only after 3 s without any frame, so neither the planner nor the fallback ever
  leaves the link.
- **Fix.** `LinkReport` states a packet loss of 10% or more, and the planner charges it to each receiver behind the
  link. The charge is at most 35% of the receiver's value, so a lossy path stays better than none. A gateway of 0.3.0
  reports no loss.
- **Test.** `RelayPathsTest.ARoutedLayerAvoidsALossyLink`.
