# A half-used uplink is called full on a long path

Found by the fault search, seed 91003568. On a lossy path of 227 ms, a stream was refused with `uplink_full`, although
the uplink had 3.5 Mbps for a demand of 1.8 Mbps.

**Cause.** `find_slow_queue` added the time of all copies on the uplink to a delay that already included the track's own
transfer. It predicted 287 ms against a limit of 285 ms.

**Fix.** Only the other copies count as a queue.

**Test.** `tests/lab/fault_search/regressions/frame_does_not_queue_behind_itself.json`.
