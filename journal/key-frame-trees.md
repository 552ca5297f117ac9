# Separate trees for key frames, and a lateness that counts twice

## Problem

`studio_day` loses about three times as much as its bound, and key frames cause 9 to 11 points of that
([the table](where-the-time-goes-studio-day.md)). The target was to lose 2.6 points less. **It is missed: neither design below gained, and the code is unchanged.**

All figures are simulated at the full rate, on seeds of the acceptance tests' generator. A change is compared with a2331990 on the same file, and no run broke a promise.
Any change sends the planners down another path, so one pair of runs differs by about 0.5 points by chance.

## Why requests are refused

A temporary trace printed each refused request once a second, with the best path that the search had found for it. The table is the mean of
seeds 931 to 934, in units of about one point, with the first correction of the model that is described below. A key frame is tight if it alone would leave under 30 ms of its slack on that path.

| | The senders have the mean rate to spare | A sender's uplink is full |
| --- | --- | --- |
| The key frame is tight, or cannot arrive in time | 5.2 | 6.7 |
| The key frame has time | 3.4 | 10.1 |

The lower left cell is mostly the last 15 to 50 Mbps of an uplink, which the bids keep for better requests. The search had overlooked a gain
for only 0.3 points in all. The upper row looked reachable, if key frames could take a fast path while the other frames took a cheap one.

## Separate trees: built, and not kept

Each site of a tree could name a second parent for its key frames. Frames already carry their trees, so the relays needed no change. The
queueing model had three kinds of copy: all frames, key frames only, and the others only. For each site, the search chose the holder from
which key frames alone cost the least, and tried every path with and without that parent.

| Seeds 931 to 936; the first row lacks 936 | Quality | Points of refusals | Of joins | Of lost frames and chains | Layer drops a minute |
| --- | --- | --- | --- | --- | --- |
| First version | -0.6 | -1.0 | +0.8 | +0.7 | +2.7 |
| The same with five times the search | -0.8 | -0.8 | +0.7 | +0.8 | +2.6 |
| With the three corrections below, and a second parent costing 4% of its subtree's value | -0.3 | -0.3 | +0.3 | +0.3 | +1.1 |
| The same, costing 12% | 0.0 | -0.2 | 0.0 | +0.1 | +0.7 |

The standard error of the first column is 0.1 to 0.3. The corrections were made together. A copy without key frames keeps 20 ms more margin, since
each of its frames runs the risk. Key frames count as at least 35% instead of 25% of the rate, since requests add to them. The key-frame
scheduler forecasts no other frames on an edge that carries none.

**Each point that the trees admit is lost again**, about half to joins and half to broken chains. The less they are used, the better the result. The
wrong guess was that a second copy of only the key frames is cheap because it has a third of the rate. What a full uplink lacks is the time
for a burst, and that copy has the whole burst. We infer that this leaves fewer ticks with room for a requested key frame, so that every join waits longer.
The annealer's gain of 1.4 points in [routing-plateau.md](routing-plateau.md) had no joins.

## A lateness that counts twice: corrected, and not kept

A trace of seed 932 showed refusals on an empty uplink, such as one of a request worth 0.35 whose key frame needed 53 of its 54 ms. The
uplink's queue expected to lose 0.22 of it, and the link's queue 0.20. Both were the same lateness: the link's estimated capacity was
that of the uplink, and a frame crosses both at once. Every link that is about as fast as its sender's uplink doubles the cost of a tight key frame.

Two corrections were built. In the second, a link counts only what its copies lose at its own rate, less what they would lose at the uplink's.

| Change of quality, and its standard error | Seeds 931 to 938, which suggested it | Seeds 939 to 950, which were new |
| --- | --- | --- |
| A link with at least 90% of its uplink's rate costs nothing | +0.3 (0.2) | Not run |
| A link costs only the difference | +0.5 (0.25) | -0.1 (0.12); from -0.9 to +0.5 |
| The same, but refusals are explained as before, so the bids follow the old rule | +0.7 on the first four | -0.1 (0.13); from -0.9 to +0.5 |

The gain came almost wholly from seeds 932 and 933, with 1.8 and 1.1 points, and the trace that suggested the change was of 932. On new seeds there is none,
so the model is unchanged. Eight seeds were too few to show that.

## What stands in the way

- **A key frame must cross one path within the deadline.** For 6 to 9 of the refused points, its bytes alone take longer than the slack of
  the best path that the search found. No choice of trees serves a request for which that holds on every path.
- **An uplink's bursts are as scarce as its rate.** Separate trees, like the changes in routing-plateau.md, lose to joins and chains what they admit.
- **Even without large key frames** the product loses 11 to 15 points more than the bound, which has no headers, parity, prefetches or reaction time.

Dividing one key frame among several paths is not built. Links of 1,000 Mbps gain 3.4 to 5.8 points, which bounds its gain, and an earlier
frame-level model gave it under one point. A receiver already merges the ranges of a frame from several senders, but a sender cannot send a range alone.
