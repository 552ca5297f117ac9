# Where the time goes between studios

`dancer_day` at full size on real processes: 8 studios, 16 gateways, 80 cameras and 40 viewers, behind the link emulator on 32 idle
AMD EPYC cores. Generator seeds 921, 922 and 923 were not used for tuning, and each ran once for 35 s. The code is that of 40d6f161 with a
temporary trace, which is not in the repository. The emulator's lateness was 0.5 ms at the 99th percentile, and no run broke a promise.

The trace logs when each frame is queued, sent and completed in each process. For each of a run's 36,000 instants, we follow the layer
that reached the viewer last back to its camera. That succeeded for 95% of them. Times are in ms. A single figure is the median of the
three runs. The percentiles of the phases belong to different instants, so they do not add up.

| | p50 | p90 | p99 | max |
| --- | --- | --- | --- | --- |
| **The limit** | | | | |
| The sensor's delay and the shortest path, of the view's slowest studio | 169 | 211 | 230 | 230 |
| Beyond that: the rigs' phases, and each studio's part of the instant at its uplink's rate | 3.4 | 13 | 21 | 30 |
| **The added latency**, which is the time beyond the first row | **20.5** | **41** | **110** | **244** |
| The same for each seed | 20.5, 20.5, 16.5 | 41, 66, 36 | 101, 128, 110 | 223, 249, 244 |
| **Its phases** | | | | |
| The phase of the frame's rig | 0 | 10 | 20 | 25 |
| From the camera to its gateway | 0.9 | 1.3 | 2.2 | 83 |
| The uplink queues of the source and the relays | 3.8 | 16 | 79 | 178 |
| The detour: the delays of the links taken, less the shortest path | 0 | 16 | 83 | 158 |
| The network beyond those delays: its queues, jitter and retransmissions | 5.4 | 11 | 17 | 131 |
| The sockets of the receiving gateways | 0.4 | 1.0 | 1.8 | 8.4 |
| The last hop, with the age of a cached frame after a view change | 0.3 | 0.7 | 2.5 | 192 |
| Playout, which waits for a frame that does not come | 0.1 | 0.2 | 23 | 222 |
| **A crash of the most watched studio's gateway**: when the 32 to 38 affected viewers had recovered | 529 | 854 | | 2,885 |
| The same for each seed | 368, 529, 576 | 495, 1,578, 854 | | 683, 2,885, 4,901 |

The limit takes a view to be alone on each uplink, so it is too low: an uplink serves seven studios from one burst. A viewer has recovered
once its instants have had no gap over 67 ms and at most 33 ms more latency than before the crash, for 300 ms. An unrelated overload right
after the crash therefore counts too. No viewer was blank for more than 390 ms.

## Computing, sending and waiting

| Share of the time | Computes | Sends | Waits for |
| --- | --- | --- | --- |
| The four busiest gateways | 37 to 47% of a core | | Packets and the pacer, for the rest |
| The four least busy, which are standbys | 3 to 4% | | Heartbeats and replicas |
| A viewer, and a camera | 4%, and 0.8% | | The next frame |
| The busiest uplink | | 79 to 94% | |
| The other uplinks | | 30 to 89% | The next capture |

Nothing on a frame's path uses a disk. An uplink's share includes prefetches and spare parity, which yield to frames. The camera's hop, the
sockets and the last hop, which hold the processes' own work, take under 2 ms of the median instant. The rest is the wait for an uplink or
a link, so faster code would gain little.

## Why the slowest were slowest

The slowest 1% of each run, 1,079 instants in all, by their largest phase:

| Share | Cause |
| --- | --- |
| 43% | Within 2 s of the crash, mostly in uplink queues. The successor sends the frames of the outage with what its uplink has to spare |
| 26% | A detour. A studio's rates rise up to sixfold at once, its uplink holds only two or three copies, and the other studios take what is left |
| 14% | Playout waits, at most until the deadline, for an upper layer that a full uplink has evicted or dropped |
| 6% | The last hop. We take these for the cached first frames after a view change |
| 11% | Queues without a crash, retransmissions and others |

## What stands in the way

The whole latency is about 1.1 times its limit at the median. The added latency is six times its limit at the median, and five times at the
99th percentile.

- **Removing the crash would not bring the 99th percentile to 75 ms.** Without the 2 s after it, that is still 97, 120 and 87 ms.
- **The capacity is ample only on average.** In a simulated trace of seed 903, one studio's queued rate rose from 75 to 290 Mbps within four
  frames, on an uplink of 200 Mbps. The source must evict copies at once. A child learns of that a one-way delay later, and needs a round trip to
  another parent. Its viewers wait for that long, or drop the layer. A source that redirected evicted copies to a relay by itself would
  save the round trip; that is not built.
- **Detours last while the source is full**, because a move for speed displaces no other copy. Exchanging a copy that has a good alternative for
  one that has none needs both children to agree.
- **The tail trades against flicker.** Giving up a late upper layer after 40 ms took a simulated 99th percentile from 148 and 157 ms to 121 and 113,
  and the layer drops from 34 a minute to 45 and 57.

[added-latency.md](added-latency.md#each-change-on-real-processes) has each change's own gain, and the attempts that failed.
