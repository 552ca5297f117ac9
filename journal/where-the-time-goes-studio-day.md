# Where the time and the points go on `studio_day`

`studio_day` at full size, simulated: 8 studios, 16 gateways, 80 cameras of 16.5 Mbps and 40 viewers, for 35 s, with one gateway's crash.
The code is that of a2331990. The files are seeds 931, 932 and 933 of the acceptance tests' generator, to which nothing was tuned. The figures
come from `simulate --loss-breakdown`, the checker and `./run bound`. No run broke a promise. The simulator charges no CPU time.

The deadline fixes how long the job may take, so a slow path costs points of `view_quality` instead of time.

| Points of 100 | 931 | 932 | 933 |
| --- | --- | --- | --- |
| **The limit:** what the bound loses. It counts mean rates and path delays, and no key frames or reaction time | 7.7 | 9.0 | 10.8 |
| **What the product loses** | **28.9** | **34.9** | **33.4** |
| The upper layer is refused, while a site that holds it has the mean rate to spare | 9.5 | 13.3 | 8.0 |
| It is refused, while a holder sends copies of less value per bit | 10.4 | 11.0 | 14.6 |
| It is refused, while a holder sends copies that others could send, or is simply full | 4.3 | 5.9 | 5.2 |
| A join, and its wait for a key frame | 3.4 | 3.0 | 3.7 |
| Lost or late frames, and their broken chains | 1.0 | 1.2 | 1.6 |
| The crash, and the rest | 0.4 | 0.7 | 0.5 |

Layer 0 accounts for about 0.2 of these points. Seeds 931 to 950 lose 24 to 41 points, and 32 on average.

The time is that of the frames which viewers got from other studios, in ms. The phases are means, and each figure is the median of the three runs.

| Phase | Key frames | Other frames |
| --- | --- | --- |
| **The limit:** the camera | 62 | 63 |
| the fastest path | 63 | 69 |
| the frame's bytes at its source's uplink rate | 19 | 2 |
| From the camera to its gateway | 12 | 2 |
| Uplink queues, slower links and detours | 61 | 54 |
| Waiting for the rest of the instant | 23 | 38 |
| The last hop and playout | 1 | 2 |
| What remains of the deadline | 54 | 67 |

| For each of a run's 18,000 instants | p50 | p95 | p99 | max |
| --- | --- | --- | --- | --- |
| Latency | 242 | 280 | 294 | 299 |
| Added latency: the part beyond the camera and the fastest path | 90 | 160 | 187 | 224 |
| For each of about 800 turns: the time to the new top stream | 36 | 102 | 150 | 330 |

## Sending and waiting

| Share of the time in which an uplink sends | 931 | 932 | 933 |
| --- | --- | --- | --- |
| The five busiest | 92 to 95% | 85 to 90% | 91 to 95% |
| Lisbon, whose outbound routes are 80 ms longer in 932 | 91% | 48% | 91% |
| Tokyo | 47% | 36% | 9% |
| Singapore | 44% | 82% | 69% |
| Of all uplinks' bytes, those that a viewer got | 81% | 77% | 78% |

Downlinks are 26 to 72% used, and none dropped a packet. Nothing on a frame's path uses a disk. An idle uplink waits for work that it could
do in time: a key frame that leaves it, or passes through it, would miss the deadline.

## Why the last ones are last

Here the last ones are the requests that are never served. Each row changes one condition of the scenario, and none of the code.

| Points lost; in brackets, refusals while a holder is idle | 931 | 932 | 933 |
| --- | --- | --- | --- |
| As it is | 28.9 (9.5) | 34.9 (13.3) | 33.4 (8.0) |
| Key frames of the other frames' size, at the same mean rate | 18.5 (2.6) | 23.9 (2.9) | 24.5 (2.5) |
| A deadline of 400 instead of 300 ms | 21.2 (3.2) | 24.1 (3.3) | 26.0 (4.1) |
| Links of 1,000 Mbps, behind the same uplinks | 25.5 (7.3) | 29.9 (10.4) | 27.6 (6.6) |

**The idle capacity is idle because of key frames.** They cost 9 to 11 points, and three quarters of the refusals beside an idle holder
vanish with them. The planner's state in seed 932 shows how. The most watched studio has a 200 Mbps uplink, and its key frames reach 1.5 MB
while its rates are doubled. One takes 64 ms of that uplink, and 160 ms of an 80 Mbps link. A studio behind one relay has 45 to 140 ms for it.
Each of the four copies that fit the uplink therefore reaches two or three studios, where the bound's copy reaches seven. Lisbon sends none of
its upper layers at that moment, on a nearly empty uplink: its key frames take 50 to 120 ms, and its fastest route leaves them 53.

Without large key frames, the product still loses 11 to 15 points more than the bound, mostly in refusals on full uplinks.
[routing-plateau.md](routing-plateau.md) separates the causes of those, and [key-frame-trees.md](key-frame-trees.md) has two attempts at the rest.
