# Bug: a slow last hop is never measured (open)

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Promise.** Bandwidth goes to streams in rank order, and a viewer is told when it lacks bandwidth.
- **Trigger.** A viewer ranks 11 Mbps of layered streams, on a line of 2 to 5 Mbps with a queue of 50 ms.
- **How it showed.** In about one session of nine, the status said "it is sent 11.1 of 4000.0 Mbps", for up to the minute
  that was observed. The top rank lost 15 to 55% of its layer 0 as `no_frames` or `late_frames`, and over 80% if it was
  inter-coded. One session showed it behind `tc tbf`. None did with a queue of 200 ms.
- **Cause** (by reading). `find_last_overflow_time` leaves delayed losses to `OverloadDetector`, which sees no standing
  queue because it drains between frames. Why `find_burst_overflow` misses these bursts was not traced.
- **Test.** `slow_last_hop_is_never_measured`.
