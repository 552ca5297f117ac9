# Bug: a pause in a replayed stream ends its main layer

- **Found by** an independent tester (a model). It is open. 0.3.0 fails these cases too, and delivers no remote main layer.
- **Promise.** `replay` skips no frame, and a stall only postpones the streams.
- **Trigger.** A take has an intra-coded preview, and a main layer with key frames only on request, as `viewcastsink`
  makes it. A stream then pauses during the replay, for one of the reasons below.
- **Expected and actual.** A waiting viewer should get the whole main layer. It gets only previews for the rest of the
  take, or nothing if it needs whole frames. `replay` exits with 0. Takes of one layer passed with the same gaps and starts.

| Case | The pause | Main frames at a viewer 170 ms away |
| --- | --- | --- |
| `replay_loses_main_layer_after_stall` | `replay` is stopped for 2 s | About 68 of 180, in 2 of 2 runs |
| `replay_loses_main_layer_after_short_gap` | The take has a gap of 0.8 s | 32 to 93 of 168, in 3 of 3 runs; at times also at 40 ms and at the own site |
| `replayed_late_stream_breaks_top_rank` | The others wait while a late stream repeats its opening | 57 and 85 of the top rank's 180, in 2 of 3 runs |

- **Cause.** A pause of a publisher breaks the chain of its upper layer at another site. An SDK publisher showed it with
  pauses of 0.35 to 2 s, at 40 and 170 ms, and not with 0.2 s. A live camera then
  answers a key-frame request. `replay` cannot: `stream_opening.h` covers only recorded gaps of over 1 s, and its
  repetitions pause the other streams.

## Where the chain ends

A simulator trace of two cameras that are stopped for 2 s, 170 ms away, showed these steps at the receiving site:

1. After 150 ms and three periods, which is 0.35 s, `is_stalled` fails layer 0, and its status becomes `no_frames`.
2. `find_lower_refusal` then removes the upper layer's demand, so its request is withdrawn. Its routed value falls to 0 too.
3. A stopped process sends no heartbeat, so the source later refuses layer 0 as `camera_offline`.
4. Layer 0 resumes. The upper layer is granted again only 0.34 s later, and then needs a key frame.

## Failed attempt

`SourceRouter::update_receptions` kept the request of a silent inter-coded layer while layer 0 had `no_frames`, and
`StreamBuffer::get_layer_wait` awaited such a layer after a pause. With pauses of 1.2, 2 and 4 s and two or three sites,
5 of 6 simulated runs at 40 ms lost no frame, and 0 of 6 at 170 ms. The three cases still failed, so it was not kept.
In the trace at 170 ms the auction, and not source routing, carried the layer. A fix must therefore also keep the
layer's demand in `update_demand` and `LocalDemand`, and outlast `camera_offline`.
