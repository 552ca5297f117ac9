# Advice to encoders

**Problem.** Admission can only refuse a copy. With x264 on real frames, the colour's squared error is 8 at the full rate,
16 at half, 27 at a quarter, and 393 with the preview alone. A thinner layer is far better than a refused one.

**Rejected without a trial: a rate from the tree's price.** A price is the highest refused bid, so it is 0 as soon as the
advice has made everything fit. The rate would jump back, and each cycle would break chains.

**Chosen: water-filling from requests and capacities**, with an error inversely proportional to the rate, as those figures
show. Refused requests count like granted ones. The encoder's ceiling is unknown, so its peak rate stands for it.

A missing layer counts as 8 times the error, not the measured 49. At 49, a site with 8% of a track's weight could cut its
rate to a fifth; at 8, to two thirds. Half of the weight can still cut it to 22%.

| cameras | ignore the advice | follow it |
| --- | --- | --- |
| x264, 85 ms, full uplink: squared error | 187 | 27 |
| x264, 180 ms | 328 | 15 |
| x264, 8 studios; layer drops a minute | 232; 71 | 33; 8 |

Those are single runs on the auction's trees. With simulated cameras that follow the advice, on the source's own trees, seed 12 of
`hot_studio_day` scores 0.99 and `studio_day` 0.95, with 6 and 9 layer drops a minute. That only says that layers arrive:
`view_quality` does not see their rate.

**What it leaves.** Thin layers make every uplink cheap, so the auction's sites all take direct copies, and the hot studio's
layers settle at 15 to 20% of their rate while relays idle. On the source's own trees they settle at 16 to 40%. Counting fewer copies than the source sends would make admission
displace chains to find out whether relays exist.
