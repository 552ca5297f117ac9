# Bug: short downlink queue breaks top rank

- **Found by** an independent tester (a model), on 0.4.0. 0.3.0 has it too.
- **Trigger.** A site receives from several sites, and its downlink is slower than `site.downlink_mbps` behind a shaper
  whose queue is shorter than about 20 ms.
- **How it showed.** With 9 layered, inter-coded streams of 15 Mbps and a downlink that fell from 200 to 80 Mbps behind a
  15 ms queue, every rank got under a tenth of its frames until the run ended 26 s later; from 100 to 80 Mbps, about a
  third. The streams' layers 0 need only 27 Mbps. Audio was lost too. The causes were `path_lossy`, `link_full` and
  `no_frames`, not `downlink_full`. With a 60 ms queue, or with `downlink_mbps = 80`, the low ranks give way.
- **Cause.** `DownlinkEstimator` lowered its estimate only for a standing queue of 20 ms, and `DownlinkPolicer` knew only
  the configured rate. Each sender took the loss for its own link's, or for random loss, and added parity.
- **Fix.** `DownlinkOverflowDetector` measures the arrival rate between the losses of several sites. The senders are then
  limited as behind a policer, forget their loss estimates, and no longer let a backlog lift their peak rates above their
  mean. Admission leaves 9% free, since the peak rates ignore ranks. After 4 s, and then every 10 s, the peak rates ramp
  up until the loss returns or the estimate has recovered.
- **Steps,** in 30 simulated runs (14 to 80 Mbps; queues of 5 to 60 ms and policers), as the top rank's share of frames:
  - A loss threshold in a replayed queue alone hardly ever fired, because a lasting overload never empties the queue.
  - The right rate alone left 30% loss: parity and the backlog's override of the peak rate kept the line full.
  - With both removed, 18 to 100%; with the 9% as well, 87 to 100%; with a ramp that ends at the first loss, 94 to 100%.
    Before, 0 to 100%, with a median of 60% on the lines below their configured rate.
  - "Arrivals near the rate, with few bursts" also fired for random loss on saturated uplinks, and cost ranks 2 to 5 up to
    8% of their frames. Comparing the variance of sent and arrived bytes changed none of 24 runs with 5 to 25% loss.
  - A token bucket's bursts raised the estimate during the ramp, and rank 2 then got 38% for 10 s. Loss at a rate that a
    trial has confirmed now restores that rate at once. The top rank then got 98 to 100% in all of 33 runs.
- **Cost.** 9% of a policed or short-queued downlink stays unused, and its estimate shows that much less. After a fall that
  lasted over 5 s, lower ranks return up to 14 s after the line. The first 2 to 4 s of a fall still lose frames of every rank.
- **Test.** `ShortQueueTest`, and `AccessLineTest.ADownlinkThatFallsBehindAShortQueueOrAPolicerIsMeasuredAndRecovers`. They
  replace the case with a kernel shaper, whose top ranks got 224 and 227 frames in 15 s (one run, before the ramp ended at a loss).
