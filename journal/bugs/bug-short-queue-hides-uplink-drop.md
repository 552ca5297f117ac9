# A fallen uplink with a short queue is never measured, and its only stream stays blank

- **Found by:** An independent tester (a model), with `viewcastsink` and x264.
- **Symptom:** An uplink fell from 200 to 12 Mbps, with a queue of 30 ms, under one stream of 15 Mbps that follows the
  advice. The other site got no frame for the 90 s that were observed, with the cause `no_frames`. The advice stayed at
  162 Mbps, and the status showed a link of 451 Mbps with 0.7% loss.
  - It shows in about two of three runs, also with an intra-coded stream, and at 8 Mbps behind `tc tbf`. 0.3.0 has it.
  - The stream adapts with a queue of 100 ms, at 20 Mbps, or if the line is slow from the start.
- **Cause:** Each frame leaves in about 5 ms, loses its tail, and the queue drains before the next one.
  `OverloadDetector` needed a queue that stands for 70 ms, `fit_drops` cannot measure a rate within so short a burst,
  and the delay model counts packets as queued if they were dropped under 32 ms of delay. In the simulator, queues of
  10 to 65 ms could hide a fall, depending on its depth.
- **Fix:** `find_burst_overflow` measures the arrival rate of the bursts' lossless heads. It needs three overflows over
  600 ms that agree on the rate and took most of the large bursts' packets. The link's estimate then falls, typically
  0.8 s after the line.
- **Failed attempts:** Without the share of lost packets, runs of random loss on a jittery link lowered estimates.
  Demanding that all bursts deliver the same size missed a fall to 5 Mbps, where retransmissions meet a partly full
  queue.
- **Cost:** A passing dip now lowers the estimate too, so its streams return later than the 0.1 s of 0.3.0. That took
  4 to 32 s until [a further fix](bug-short-uplink-dip-blanks-viewer.md), and now takes about 1 s after a short dip
  and 3 to 30 s after [a longer one](bug-long-uplink-dip-blanks-viewer.md). The least estimates of 160 lossy links (2 to
  40% loss, up to 20 ms of jitter) are unchanged.
- **Remaining:** Once the stream is refused, probes that overflow a queue of 10 to 30 ms can raise the idle link's
  estimate again, mostly by under 30% and at times threefold.
- **Test:** `BurstOverflowTest` and `short_queue_hides_uplink_drop`.
