# Viewers behind a shared link with a long queue go blank

- **Found by:** An independent tester (a model), as a lead. A developer (a model) reproduced it.
- **Symptom:** Four viewers shared a link that fell to 10 of their 24 Mbps. With a queue of 500 ms, their top streams
  had gaps of 2.0 to 7.6 s; with 300 ms, of 2.1 to 4.3 s; with 20 ms, of 2.0 to 3.0 s. Each is one run on a busy machine.
- **Causes,** from simulated traces. Each path is estimated alone.
  1. The other viewers refill the queue after a path's pause, so the path takes them for a TCP transfer. It then returns
     to its prior of 4,000 Mbps, and keeps the queue full.
  2. A probe between the other viewers' frames measures the whole link. In the overload that follows, the path that sends
     least measures less than one stream, and is refused.
- **Fix of the first, in part:** Two or more paths whose queues exceed the deadline do not compete for 30 s. No frame
  passes such a queue in time, so competing gains nothing.

| Queue | Longest gap, before | After | Timely frames, before | After |
| --- | --- | --- | --- | --- |
| 250 ms | 8.0 s | 8.0 s | 5,815 | 5,815 |
| 500 ms | 16.2 s | 10.1 s | 4,695 | 5,614 |
| 1,000 ms | 40.4 s | 7.1 s | 2,233 | 5,621 |

Each figure is the mean of 32 simulated runs of 60 s, which also guided the choice. A TCP transfer of 15 s, and a
decrease that lasts 3 s, cost at most 0.5% more frames than before.

- **Failed attempts:** Suspending the competition in any shared queue let a real TCP transfer in a queue of 150 ms blank
  a viewer for 31 s instead of 2.4 s. Equal shares of the summed delivery rates cut the gap at 500 ms to 1.7 s, but had
  the same fault, and halved the frames in the 20 s from a decrease of 3 s.
- **Regression:** bug-delay-spike-yields-line-to-download.md. Its fix and that of bug-download-blanks-viewer.md cost 3 to
  6% of the timely frames at 250 to 1,000 ms, in 64 simulated runs each. The longest gap fell from 13.5 to 5.9 s at
  250 ms, and stayed near 10 s at 500 and 1,000 ms.
- **Open:** The second cause, and the first in queues below the deadline.
- **Tests:** `LastHopTest.ViewersDoNotCompeteInASharedQueueThatExceedsTheDeadline`, and the expected failure
  `long_shared_queue_blanks_viewers`.
