# Inter-frame streams

## Problem

`interframe` scored 0.77 where the same storm with key frames only scored 0.87. Frames worth 5.9 points reached viewers in
time and could not be decoded. By what began the episode (seed 1):

| episode | points | count at 40 viewers |
| --- | --- | --- |
| first join, waiting for the requested key frame | 1.6 | 794 |
| joining again after a preemption | 0.6 | 272 |
| either, and the key frame was lost | 0.8 | 168 |
| one or more ordinary frames lost | 1.1 | 413 |
| a key frame lost | 0.6 | 199 |
| a second loss before recovery | 0.85 | 140 |

Key frames were 5% of frames and a third of the first losses: they are three times the size, on paths planned for the
mean. Each loss then asks for another key frame on every link of the tree.

Part of the gap is inherent. The first decodable tick is captured a one-way delay and half a period after the view
change, and the ticks of the 230 ms before it are already worthless. We estimate 3.7 points for this storm.

## Options

Simulator, mean of 3 or 4 generator seeds; one run varies by about 0.007. Each block has its own base, because the forest
and the transport changed in between.

| change | `view_quality` | base |
| --- | --- | --- |
| Rate estimate = 1.07 x the mean of ordinary frames (no room for requested key frames) | 0.716 | 0.750 |
| The same with 1.12 or 1.18 | 0.761 | 0.750 |
| The same with 1.15, 1.25 (later forest, quarter rate) | 0.766, 0.756 | 0.767 |
| Camera allows 1 key frame in 4, in 10 | 0.759, 0.746 | 0.750 |
| Camera allows 1 in 4 (later forest, quarter rate) | 0.770 | 0.770 |
| Request after one overtaken frame, repeated every 30 ms | 0.768 | 0.770 |
| Joins start from every cached frame | 0.752 | 0.750 |
| **Paths planned for the size of a key frame** | 0.773 | 0.767 |
| **Frames after a drop are speculative until the next key frame** | 0.787; 0.795 | 0.784; 0.788 |
| **So are a new child's frames before its first key frame** | 0.794 | 0.787 |
| Both kinds are dropped (two in three), not deferred | 0.787 | 0.794 |
| The parent requests a key frame when it grants a waiting child | 0.781 | 0.788 |
| **An incumbent copy is displaced only by 1.5 times its value** | 0.794 | 0.788 |

The changes in bold are the default; the first three together gave 0.795 against 0.783. No single one is clearly outside
the noise, but each had the same sign in every comparison. What they share is that they send less, or more predictably,
during a storm. Asking for key frames sooner or more often gained nothing, which was our first guess: the extra key
frames cause as many losses as they repair.

The camera's limit (a burst of 4, then 1 in 6, at least 2 apart) keeps any 60 frames under a third key frames.

## Key-frame requests, from the gateway's side

Gateways first dropped a request for a stream that the viewer did not rank. The request travels in the same packet as the
view and is read first, so each join waited 100 ms for the repeat: removing the check took the median switch on
`interframe` from 447 to about 375 ms. On four seeds with a base of 0.760, these gained nothing beyond the noise of 0.005: a
request by the sender that drops a frame (0.763), and starting a new child at the cached key frame (0.754). Three times the
priority for key frames lost 2.7 points, and 10% of uplink headroom 1.3.
