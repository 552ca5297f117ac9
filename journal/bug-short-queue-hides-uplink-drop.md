# A fallen uplink with a short queue is never measured, and its only stream stays blank

- **Found by:** An independent tester (a model), with `viewcastsink` and x264.
- **Symptom:** An uplink fell from 200 to 12 Mbps, with a queue of 30 ms, under one stream of 15 Mbps that follows the
  advice. The other site got no frame for the 90 s that were observed, with the cause `no_frames`. The advice stayed at
  162 Mbps, and the status showed a link of 451 Mbps with 0.7% loss.
  - It shows in about two of three runs, also with an intra-coded stream, and at 8 Mbps behind `tc tbf`. 0.3.0 has it.
  - The stream adapts with a queue of 100 ms, at 20 Mbps, or if the line is slow from the start.
- **Likely cause:** Each frame leaves in about 5 ms, loses its tail, and the queue drains before the next one.
  `OverloadDetector` needs a queue that stands for 70 ms. `fit_drops` cannot measure a rate within so short a burst, and
  accepts a threshold of over 20 ms only under lasting overload. This is from reading.
- **Fix:** None yet.
- **Test:** The expected failure `short_queue_hides_uplink_drop`.
