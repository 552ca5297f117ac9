# What a graceful stop costs under `studio_day`'s load

## Measuring it

`studio_day` loses frames without any stop, so a count after a stop says little. We ran generator seeds 11 to 18 in the simulator at a
rate scale of 0.1, with constant views and no random packet loss, and stopped each site's active gateway once: 64 stops. A *copy* is one
layer of a stream at one site. It counts as interrupted if it missed no frame in the 2.1 s before the stop and one in the next 1.3 s.

| | interrupted copies | layer 0 frames | upper layer frames |
| --- | --- | --- | --- |
| before | 564 | 240 | 2,878 |
| continued decode chains, and joint pacing by slack | 451 | 252 | 1,929 |
| also restored refusals, and seeded one-way delays | 330 | 173 | 1,552 |
| the same windows without stops | 232 | 127 | 937 |

Losses come in clusters, so these counts are noisy: on an earlier commit the first row had 451 copies and the last 168. We measured
the changes in pairs only.

## Causes

- **A successor asked for a key frame of every track that its site received.** Its own decode chains were empty, although the viewers'
  were intact. The other sites sent 60% more key frames for 0.6 s, which displaced unrelated frames, and again one key frame interval later.
  Our first fix changed nothing, because it continued only flowing tracks, and a restored routed track is not flowing yet. After a
  crash the immediate requests are right: continuing the chains there cost up to 0.6 points.
- **The draining gateway had strict priority on the uplink.** Its 80 ms of frames for nearby sites starved the successor's frames for
  sites 178 ms away. Now both report their least slack, and the one with more yields.
- **A successor reported refused routed layers as joining.** Viewers then requested their key frames: 570 requests, now 43.
- **A standby's one-way delays were up to 7 ms too high,** so it dropped frames as late that were not. The path seed now has the delay.

## What remains

The send queues and the source planner run close enough to the deadline that a few milliseconds interrupt some copy, with or without a
stop. In the cases of layer 0 that we traced, the frame had yielded to an inter-coded backlog and reached the site within its deadline, but
80 ms later than usual, after the viewer had released its instant. The two gateways also pace each link separately.
