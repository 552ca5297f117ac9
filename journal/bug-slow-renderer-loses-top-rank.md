# Bug: a slow renderer gets only a lower rank (open)

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Promise.** A viewer that holds a stream also holds the higher ranks, unless they lack bandwidth.
- **Trigger.** An application takes 100 ms for each instant. It ranks a remote inter-coded stream above a local one.
- **How it showed.** In 3 of 3 runs of 20 s, the top rank got no frame and the local stream 180, although each camera
  answered 20 key-frame requests. Ranked alone, the remote stream got about 110 frames. At 80 ms, both get equally many.
- **Cause.** Not traced. Probably the lower rank's backlog makes each key frame of the top rank expire, in a cycle with
  the 500 ms for which `PollMonitor` suspends requests.
- **Test.** `slow_renderer_loses_top_rank`.
