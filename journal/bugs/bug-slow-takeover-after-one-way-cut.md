# Bug: slow takeover after one way cut (partly fixed)

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** The active gateway's packets to the only other site, 180 ms away, are lost, 10 times. Those in the other
  direction arrive.
- **How it showed.** The test expected gaps of at most 1 s; got [0.81, 1.14, 1.12, 1.09, 1.4, 0.78, 1.23, 1.21, 1.19,
  1.21].
- **Cause.** The takeover comes 0.76 s after the cut: a round trip, a timeout of 200 ms and a confirmation of 160 ms. The
  successor then took the other site's chains for intact, so its key frame waited for that site's request, a further
  round trip.
- **Fix.** The successor of a gateway that reached no other site asks its cameras for key frames at once. In 60 simulated
  cuts the longest gap between two frames fell from 1.27 to 0.94 s.
- **Cost.** A needless key frame for each track, if only the incoming direction had failed.
- **Open.** Counted from the cut, and not from the last frame, recovery still takes up to 1.11 s. Only a shorter
  confirmation would help. We did not shorten it: on an idle link that loses 5% in each direction, two lost pings in a row
  have a probability of 1%, and would then cause a takeover every few seconds. Relayed tracks still wait for a request.
- **Test.** `SiteCutTest.SuccessorOfAnIsolatedGatewayAsksItsCamerasForKeyFrames`. The expected failure
  `slow_takeover_after_one_way_cut` now runs in the simulator and counts from the cut, which is stricter.
