# Bug: a pause in a replayed stream ends its main layer

- **Found by** an independent tester (a model). 0.3.0 fails these cases too, and delivers no remote main layer.
- **Promise.** `replay` skips no frame, and a stall only postpones the streams.
- **Trigger.** A take has an intra-coded preview, and a main layer with key frames only on request, as `viewcastsink`
  makes it. A stream then pauses during the replay, for one of the reasons below.
- **How it showed.** A waiting viewer got only previews for the rest of the take, or nothing if it needs whole frames.
  `replay` exited with 0.

| Case | The pause | Main frames at a viewer 170 ms away |
| --- | --- | --- |
| `replay_loses_main_layer_after_stall` | `replay` is stopped for 2 s | About 68 of 180, in 2 of 2 runs |
| `replay_loses_main_layer_after_short_gap` | The take has a gap of 0.8 s | 32 to 93 of 168, in 3 of 3 runs |
| `replayed_late_stream_breaks_top_rank` | The others wait while a late stream repeats its opening | 57 and 85 of the top rank's 180, in 2 of 3 runs |

- **Cause.** After 0.35 s without frames, the receiving site fails layer 0 and withdraws its request for the upper layer.
  It renews it a round trip after layer 0 resumes, and then needs a key frame, which `replay` cannot encode.
- **Failed attempt.** Keeping the request during the pause. It held at 40 ms, but at 170 ms the auction carries the
  layer, and the source's `camera_offline` ends its demand.
- **Fix.**
  - Senders remember the edges of an inter-coded stream's last frame. If consecutive frames are over three periods apart,
    those edges apply again, on idle capacity, until the sites have renewed their requests (`ResumptionEdges`).
  - A viewer awaits the upper layers of the first frame after a pause, and the streams that stopped up to 1 s apart.
  - `StreamOpening` covers gaps from 0.3 s. After a repetition all streams pause for three ticks, so that viewers await
    them together.
- **Cost.** After a pause, a site that no longer wants the stream gets up to 2.6 s of its frames. The first instant may
  wait until its deadline. Gateways and viewers of 0.3.0 still lose the chain.
- **Second attempt.** The last case still failed in 5 of 18 runs. A viewer saw a pause only in a stream that it had
  delivered, and did not await an upper layer after instants without its stream. It now finds pauses in the arrivals of
  layer 0, and awaits each layer that would be decodable for 3 s after one.
- **Test.** `CameraPauseTest`, `ResumptionEdgesTest`, `PausedLayerTest`,
  `PlayoutTest.AnUndecodableStreamThatResumesFirstBreaksNoOtherChain`, and the first case.

## Late polls

- **Cause.** An instant waits for a stream that starts or pauses until 4 to 11 ms before its deadline. If the viewer
  wakes later than that, its frames expire, and a replay cannot restart their chains.
- **Options.** Each stops waiting 30 ms earlier if the instant holds an inter-coded chain. Both versions ran at once, 24
  cases beside eight busy loops on four cores. The table has the failed runs of the last two cases, before and after.

| The shorter wait applies to | Short gap | Late stream |
| --- | --- | --- |
| A stream that is silent since its last delivered frame | 3, then 0 of 6 | 3, then 3 of 6 |
| The same from its second missing tick on | 4, then 0 of 18 | 7, then 7 of 18 |
| **That, and a frame whose layer 0 shows that a required layer will be undecodable** | 5, then 0 of 18 | 10, then 1 of 18 |

- **Rejected.** The first option breaks the chain of a live stream whose latency jumps from 170 to 280 ms
  (`AStreamWhoseLatencyJumpsIsAwaitedUntilTheDeadline`). Until that frame arrives, the viewer sees the same as in a pause.
- **Partial fix.** The third option. A viewer's instants with an age of over 280 ms fell from 21 and 14 a take to 4.
- **Cost.** A stream that resumes with over one period more latency loses its first frame if that starts to arrive
  within the last 30 ms.
- **Tests.** `PausedStreamTest`, and `PlayoutTest.ALatePollBesideAnUndecodableUpperLayerBreaksNoChain`.
- **Remaining.** The first tick of a pause, an announced key frame and a stream that was just granted again are still
  awaited until the deadline. Both cases remain expected failures, beside `PausedStreamTest.ExpectedFailure*`.

## A repetition of dependent frames

- **Found by** a developer (a model), by reading.
- **Cause.** `StreamOpening` checked only layer 0 for a key frame. If an upper layer continued its chain after a gap, a
  request repeated its dependent frames, which viewers would have decoded twice.
- **Fix.** Only an opening in which every layer starts with a key frame is repeated.
- **Test.** `StreamOpeningTest.DoesNotRepeatAnUpperLayerThatContinuesItsChainAfterAGap`.
