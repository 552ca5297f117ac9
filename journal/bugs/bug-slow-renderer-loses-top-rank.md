# Bug: a slow renderer gets only a lower rank

- **Found by** an independent tester (a model). 0.3.0 has it too.
- **Promise.** A viewer that holds a stream also holds the higher ranks, unless they lack bandwidth.
- **Trigger.** An application takes 100 ms for each instant. It ranks a remote inter-coded stream above a local one.
- **How it showed.** In 3 of 3 runs of 20 s, the top rank got no frame and the local stream 180, although each camera
  answered 20 key-frame requests. Ranked alone, the remote stream got about 110 frames. At 80 ms, both get equally many.
- **Cause.** A trace showed that the gateways answer each stream's requests once a second. The local key frame started a
  backlog that grew by 33 ms with each instant. The top rank's key frame came six ticks later, waited behind that
  backlog, and was in the very tick that expired. This repeated every second. `PollMonitor` did not cause it.
- **Fix.** `BacklogMonitor` detects an application that needs more than a period for an instant on average, and whose
  frames have expired in the last 5 s. Playout then skips the instants of lower ranks while a higher rank's awaited key
  frame is queued. In 3 runs, the top rank got 114 to 116 frames and the local stream 175; the control got 109.
- **Cost.** The skip breaks the lower ranks' chains before the backlog would have.
- **Remaining,** found by another independent tester (a model), and not attempted. An application that takes 45 ms for
  each of three frames gets 82 frames of a distant top rank, and 150 of each local stream. The distant frames have less
  time left, so they probably expire first. `slow_decoder_favours_lower_ranks` is the expected failure.
- **Tests.** `SlowRendererTest.*` covers every offset between the key frames; 21 of its 45 cases fail without the fix.
  `slow_renderer_loses_top_rank` depends on real time, so it stays `intermittent`.
