# Longer routes are taken for a full downlink

Open. Found by an independent tester (a model).

A site receives 14.4 Mbps from three sites on a downlink of 18 Mbps, and all three paths become 45 ms longer at once. In 6 of 13 runs, one top layer was refused as
`downlink_full` for 15 to 60 s. That never happened in 7 runs before [the headroom](../downlink-headroom.md). With and without it, the estimate itself fell to 1 to 5 Mbps for 15 s in a
third of the runs.

**Likely cause,** from reading: a step on every path counts as a long queue until the minimum transit time follows, so the headroom rises to its limit.

**No fix was tried.** Counting only queues that drain again might help. The overflows that the headroom prevents need no fault, so it stays. There is no test.
