# One key-frame scheduler

**Problem.** A request passed four throttles: a price, slots, a budget and a wait limit. None of them saw the send queue.
A trace that followed each broken chain to the hop that lost its first frame showed that about three in four of the
lost points began with a key frame.

Figures are points of `view_quality` in the simulator at 0.4 of the rate, on the auction's trees: means of 8 generator
seeds, or 4 for the last two columns. Differences under 0.3 are noise, and under 1 on `hot_studio_day`. All rows but the
first two have the send order of [send-order.md](send-order.md); the third lacks its margin.

| | `studio_day` | `_low_delay` | `hot_studio_day` | `preview_storm` | `large_keyframes` |
| --- | --- | --- | --- | --- | --- |
| four throttles | 62.7 | 73.9 | 67.6 | 75.2 | 74.5 |
| the same, with the new send order | 62.7 | 73.5 | 69.5 | 75.5 | 74.3 |
| forecast: a key frame is free if it makes nothing late | 56.1 | 71.3 | 68.2 | 67.3 | 69.6 |
| the same with relayed traffic counted, at twice the price | 61.2 | | 69.6 | 73.8 | 71.2 |
| no forecast: wait for a queue under 7 ms | 63.8 | 73.9 | 70.1 | 76.3 | 76.0 |
| **forecast, in which frames may use 0.3 of their slack** | 64.2 | 74.2 | 70.2 | 76.9 | 76.5 |

Layer drops a minute fell from 42, 42, 51 and 23 to 31, 33, 29 and 14.

**The wrong guess** was the third row: that a feasible schedule is a good one. It filled all slack with key frames
(7.6% of frames instead of 5.2%), so every frame left at its last moment, and any jitter, relay or retransmission broke
its chain. The backlog then made admission shed copies, which made room for more key frames. Slack is a resource of the
whole path, and the source may spend only a part of it.

**Each part by itself**, removed from the last row:

| without | effect |
| --- | --- |
| moving a periodic key frame that would collide | none (64.3 against 64.1): requests already keep them apart. It is deleted |
| halving the weight of a peer that keeps asking | none on quality; 34 layer drops a minute instead of 26 on `hot_studio_day` |
| the cost to the viewers that already show the track | none at 8 sites. It is what keeps one leaf from giving a whole festival a key frame |

A relay that asks on its child's behalf, as the source does, gained nothing (56.2 against 56.1). Nor did withholding five
in six undecodable frames from spare capacity (62.0 against 62.2), which raised the median latency by up to 11 ms.
Draining a standing backlog three times as fast gained nothing either.

**Cameras without a period.** The interval was the longest one seen, so a camera that makes key frames only on request
seemed about to make one. Now only key frames that nobody requested measure it.

**A bug that a test met by chance.** A viewer's request expired after 150 ms, but an idle viewer repeats it only at its
next wake-up. Its bounded wait of 600 ms then started anew, and lasted 1.07 s.

## Joins

A viewer's first instant after a turn was captured about 230 ms before the turn. A key frame that is requested at the turn
therefore misses three or more ticks, whatever the capacity, and one that comes a tick too early is useless. These runs use
an early version of the source's own trees.

| | `ample_day` | `studio_day` | `_low_delay` | key frames of the last |
| --- | --- | --- | --- | --- |
| the viewer asks at the turn | 97.3 | 66.1 | 75.5 | 5.0% |
| **150 ms before the predicted turn** | 97.7 | 66.2 | 75.5 | 5.4% |
| 300 ms before | 97.6 | 65.7 | 75.3 | 5.8% |

The last two rows also have more parity for layer 0. Prediction pays only with spare capacity.

The source asks for a new child without waiting for the child's request, which is worth 0.3 on `studio_day` and 1.0 on
`large_keyframes`. It does not for a weight below 0.1, which is mostly a prediction: that took `ample_day`'s key frames from
7.5% to 6.5% at the same quality.

Halving the queue that pacing keeps in the network gained 0.4 on `studio_day` and `preview_storm`, 1.0 on `large_keyframes`,
and nothing on the other two. That queue covers late wake-ups, which the simulator does not have.

A granted layer is silent until its key frame, so its viewer waited for it in every tick until the deadline. Layer 0 now says
which layers of its capture are no key frames. That took 9 ms off the median latency of `studio_day`, and 7 off `preview_storm`.

Letting frames use 0.5 or 0.6 of their slack gained up to 0.4 with small key frames or spare capacity, and lost 1 to 2 on
`preview_storm`.

## Festivals

`festival_day` at a tenth of the rate, 18 s, two seeds: 59.8 before and 61.4 with this scheduler and send order, with 44 layer
drops a minute instead of 65, and 4.6% key frames instead of 4.1%. A cost to the other viewers of 0, 0.1 and 0.4 of a frame's
value gave 61.7, 61.4 and 61.6, and 4.6, 4.6 and 4.4% key frames. The default is 0.2. Lost frames still cost 5.8 points there.
