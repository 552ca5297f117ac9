# Bug: a link that drops most packets from a full queue keeps its estimate, and is called lossy

- **Found by** a developer (a model): the stored schedule 93001467 failed in 5 of 12 runs whose first packets were a few bytes longer.
- **How it showed.** A link fell from 27 to 0.35 Mbps. It dropped 62% of the packets behind a queue of 100 ms, and the estimate
  stayed at 12 Mbps for 3 s. Retransmissions doubled the load, and the viewer was told `path_lossy` for a link that loses 0.8%.
- **Cause.** An overflow counted only if its packets arrived evenly, because a longer and lossy route looks the same otherwise.
  Beside such loss the small packets survive more often, so the arrivals were never even. The queue then passed for a longer route.
- **Fix.** A queue that stands for 300 ms while more than half of the packets are lost is an overflow. No repair covers such loss,
  so a wrong guess costs no frame. The estimate now falls after 0.5 s, the cause is `link_full`, and all 12 runs pass.
- **Test.** The schedule `majority_loss_leaves_the_estimate_high`.
