# An outside subscriber gets no messages of a track that fits its line

Found by an independent tester (a model). It was not tried on 0.3.0.

- **Promise:** messages arrive within the deadline, and the list has each track's state.
- **Trigger:** a subscriber outside the studio has a line with a queue of 300 ms. It takes one track of 2 Mbit/s over
  6 Mbit/s, or eight of 128 kbit/s over 4 Mbit/s. There is no fault.
- **Expected:** the messages, or the state `bandwidth`.
- **Actual:** 0 of 250 messages of each track, and the state `available`. With a queue of 50 ms, the eight tracks lose
  none.
- **Cause, from reading:** `allocate_viewer_copies` in `src/core/gateway/data_allocator.cpp` gives an outside subscriber
  four copies whenever the uplink's share has room. The copies fill its line's queue, so every message is late.
  `DataLinkLimiter` covers only links to sites.
- **Fix:** `DataViewerLimiter` halves a subscriber's copies after each second in which its queue takes over half of the
  deadline's slack. The case then got 98 or 99 of 100 messages, in 3 runs.
- **Second fix:** A line without a packet loss in the last minute gets two copies, like a link between sites. A simulated
  track of 1.9 Mbps then has no late message on lines of 4 to 6 Mbps, whose queues reached 350 ms before.
- **Cost:** The first loss burst after a minute without loss meets two copies, and not four.
- **Failed attempt:** A single copy while the path's queue exceeds a quarter of the slack. The queue of a 2.2 Mbps line
  still reached 350 ms, because its estimate is smoothed over the rare reports of a path without frames.
- **Limits:** If a line carries only one copy, or is lossy and carries fewer than four, messages are late until the
  queue has drained. On a lossy line, a copy is added again at growing intervals, which may refill the queue.
  [stated-bounds.md](../stated-bounds.md) describes the refusal of a track whose single copy exceeds the line.
- **Test:** `tests/known_issues/cases/outside_subscriber_gets_no_messages.py`, `OutsideSubscriberLineTest`, and
  `OutsideListenerTest.AStandingQueueRemovesCopiesAndOnlyLossRestoresThem`.
