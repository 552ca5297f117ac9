# Trees by auction

## Problem

A static study made before the design found that joins in global rank order reach 97-98% of the bound, and the same
joins in random order 78-83%. Requests arrive in random order, at eight sites, up to 180 ms apart. Something has to turn arrival order
into rank order without a round trip to a controller.

## Options

| Option | Verdict |
| --- | --- |
| A central planner | Built; 2 points behind, and 80 ms slower per switch. See central-planner.md. |
| Each source plans its trees | Not built. A join costs child to source to parent to child, and sources would still have to bid against each other for the relays' uplinks. |
| Receiver-driven joins with preemption by rank | Built as `viewcast_classic`: 0.857 on `spin_storm`, 0.861 on `rehearsal`, 0.973 on `hot_studio`. A source fills up with second copies of high rank, and nothing ever moves them. |
| The same, with a bid that drops to the cost of moving elsewhere | Chosen. 0.879, 0.879 and 0.999 in the same run (five seeds). |

The last is the idea of an auction for the assignment problem: a copy bids min(value, best other parent's price + cost
of moving). One rule then gives preemption, first-copy protection at the source and augmenting paths of depth one.

Loops: a path vector detects a loop only after it has formed, when two ancestors move at once. Levels, checked by the
parent at each grant, make it impossible, and cost 1-2 bytes. Raising a level in place is safe; lowering is not, so a
lower level only ever comes with a new request.

## Measurements

All in the simulator at full rate, generator seeds 11 to 18; seeds 1 and 101 to 103 were kept for the final figures.
Each figure is a mean of 4 to 8 seeds, and differences under 0.003 are noise. The first version scored 0.863 on
`spin_storm` and 0.856 on `rehearsal`, against bounds of 0.92. Each row changes one thing from the version of its time.

| Change | `spin_storm` | `rehearsal` | Kept |
| --- | --- | --- | --- |
| No copy is movable (the auction off) | -0.012 | -0.012 | |
| A child adds its value less the best waiting bid, not its whole value | +0.008 | +0.013 | yes |
| That factor 0.9 instead of 1.2 | -0.004 | -0.004 | |
| A child with another parent counts halfway between value and bid | +0.005 | +0.007 | yes |
| It counts only its bid | -0.003, flips 61 to 94 | | |
| Augmenting paths of any depth (bid from the other parent's bid price) | -0.001 | -0.002 | no |
| Moves driven by the parent's best waiting bid, make before break | +0.002 | -0.006 | no |
| Delay difference inside the bid | within noise | +0.002 | no |
| Prefetch at half the real priority | 0 | -0.019 | no |
| Prefetch at 15% of it | -0.002 | +0.001 | no |
| No prefetch and no lingering | 0 | +0.002 | kept, for links with room; not measured alone there |
| No cached frames at a join | -0.009, switch p50 159 to 186 ms | 0 | |
| Two periods of cached frames instead of one | switch p50 159 to 136 ms | -0.004 | yes |
| Cached frames also for a request that stood refused | -0.003, latency +14 ms | -0.001 | no |
| Incumbent advantage 3% / 20% instead of 10% | 0 / -0.002 | -0.002 / +0.003 | 15% |
| Delay cost 0.3 to 2 per second | -0.002; `hot_studio` latency 131 to 118 ms | | 1.2 |
| Delay cost 4 per second | -0.007, flips 61 to 96 | | |
| A cost for arriving near the deadline | 0 to -0.004 | -0.001 to -0.008 | no |
| Aiming 40 ms before the deadline | -0.008 | -0.012 | no |
| A move costs more when its round trip would make frames late (at 0.4 of the rate) | +0.001, rank 1 98.3% to 98.5% | +0.001, rank 1 97.7% to 98.0%, flips 115 to 105 | yes |
| Admitting only to 96% | -0.004, latency -7 ms | +0.004 | no |
| Telling viewers `bandwidth` after the first parent refuses | refused views 3.5% to 2.2% | 1.9% to 1.4% | yes |

On `interframe` (four seeds, 25 s) a displaced stream also loses the frames up to a key frame. Tripling the cost of
moving such a stream gave 0.807 to 0.814. Planning each hop for the size of a key frame and raising its bid by 30%
together left the score at 0.807, and cut refused views from 19% to 16% and latency by 9 ms.

On viewpoints attached to the dance clips the default was behind `viewcast_classic`, 0.924 against 0.935 (three seeds,
22 s). Less prefetch, no lingering, no repacking and fewer cached frames changed nothing; switching displacement off gave
0.937. Streams there live for a fraction of a second, so a displacement never pays back. A site now offers no copy while
its demand turns over faster than a limit: 0.932 at 2.5 a second, 0.937 at 1.5 and at 0.9. At 1.5, `rehearsal` is
unchanged to four decimals.

## Wrong guesses

- **The first copy should bid the sum of all requests at the source.** Nine of 40 random networks never came to rest, most because the
  sum won the copy, the waiting sites moved to the new holder, the sum fell, and the copy was displaced. When every
  uplink is full, a second copy costs the market price anyway, so the sum was also wrong. The first copy now bids only
  its own value, and is merely not movable.
- **A subtree is worth the sum of its viewers.** Two low ranks in a chain use two uplink slots. Subtracting the waiting
  bid was the largest single gain.
- **Prefetch below every real request would pay on moving viewpoints.** Under overload no capacity is spare. Raising
  its priority lost points, but that test also raised the streams of the view just left. See expected-weights.md.
- **Delay-only moves may displace movable copies.** They formed cycles, and interrupted the displaced stream. A move
  now pays the full value of what it displaces.
- **A smoothed waiting bid is harmless.** Its exponential tail crossed a step seconds after the trees were at rest, and
  set off a cascade. It now moves with a least speed. The flap count's continuous decay did the same in 1 of 80 random
  networks, and now halves after 30 s without a change.

## What bounds it

In steady state on `spin_storm` (three seeds, three moments each), 9.7 points are refused for bandwidth against 8.1 in
the bound, which assumes no queueing. Every uplink is above 94%. The rest of that gap is spread over many single
streams worth 0.05 to 0.2 points, mostly a first copy that went to a distant site. Each storm then costs about 13
point-seconds, 2.1 points on average, of which the round trip of the join is the larger part.

Excess latency stays at 135 to 150 ms under overload. The bound needs the 37 uplink slots of the two Asian sites, so
some low ranks travel there and back, and an instant waits for its slowest stream. `direct` has 55 ms and `planned`
118 ms. No setting of the delay cost or the admission limit brought it under 127 ms.

## Two pooled bids that displaced each other

With three sites on one view and a source that carries three copies, rank 4 kept the last copy, or rank 3 lost frames, in 2 of
80 seeds. The displaced track pooled its bids at once and won the copy back before the other had gathered its sites. On the next
try one site kept avoiding the new holder, which had refused it a moment earlier, so the pooled bid counted as false. A displaced
track now waits for the pooling time, and a new advert ends a backoff for price. None of the 80 seeds fails.
