# Bug: short downlink queue breaks top rank

- **Found by** an independent tester (a model), on 0.4.0. 0.3.0 has it too.
- **Trigger.** A site receives from several sites, and its downlink is slower than `site.downlink_mbps` behind a shaper
  whose queue is shorter than about 20 ms.
- **How it showed.** With 9 layered, inter-coded streams of 15 Mbps and a downlink that fell from 200 to 80 Mbps behind a
  15 ms queue, every rank got under a tenth of its frames until the run ended 26 s later; from 100 to 80 Mbps, about a
  third. The streams' layers 0 need only 27 Mbps. Audio was lost too. The causes were `path_lossy`, `link_full` and
  `no_frames`, not `downlink_full`. With a 60 ms queue, or with `downlink_mbps = 80`, the low ranks give way.
- **Likely cause.** `DownlinkEstimator::record_transit_time` lowers the estimate only for a standing queue of
  `kStandingDelay`, 20 ms, which such a shaper never has. `DownlinkPolicer` only caps the estimate at the configured
  rate. Each sender then attributes the loss to its own link, and the trees move to other links into the same downlink.
- **Fix.** Not fixed.
- **Test.** `short_downlink_queue_breaks_top_rank`.
