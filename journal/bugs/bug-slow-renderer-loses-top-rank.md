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
- **Tests.** `SlowRendererTest.*` covers every offset between the key frames; 21 of its first 45 cases fail without the
  fix. `slow_renderer_loses_top_rank` depends on real time.

## A slow decoder

- **Found by** another independent tester (a model). An application that takes 45 ms for each of three frames got 82
  frames of a distant top rank, and 150 of each local stream.
- **Cause.** Each instant of three frames makes the next one 68 ms older, so all chains break three frames after the top
  rank's key frame. The local streams restart with an age of 1 ms instead of 105 ms, and so last longer.
- **Fix.** `BacklogMonitor` keeps the time that instants of each frame count take. Before a chain would expire, playout
  omits the lowest ranks, down to a count that takes under a period. A stream that starts, or whose next frame is
  overdue, is never omitted, so `frame_missing` stays true and no rank starves.
- **Result,** in the unit test: of 150 frames, the top rank gets 150 instead of 30 to 80 beside inter-coded ranks, and 150
  instead of 46 beside intra-coded ones.
- **Failed attempts.** A mean over 16 instants learned too slowly, since instants of all streams are rare: 56 to 140
  frames. It is now the least of the last three, which a pause does not raise either. Leaving room only for a second
  instant of the same size gave 60 to 140, because a third stream's key frame then broke the chain.
- **Cost.** Such an application gets fewer frames of its lower ranks: 30 and 10 inter-coded ones, or 68 instead of 120
  intra-coded ones. One that needs 100 ms for any instant loses a quarter of its lowest ranks' frames in one short
  run, and gains nothing, probably while playout tries each frame count.
- **Regression,** found by an independent tester (a model). Four slow instants in a row cost a fast application up to 11%
  of its last rank, although no frame would have expired. Omissions now start only after an expiry
  (`SlowRendererTest.AFewSlowInstants*`).
- **Tests.** `SlowRendererTest.ASlowDecoder*` and `.IntraCodedLowerRanksOfASlowDecoder*`, whose 30 cases fail without the
  fix. They replace the real-time case `slow_decoder_favours_lower_ranks`, and require 90% of all frames instead of 70% of
  the highest count.
