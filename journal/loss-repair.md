# Loss repair

**Problem.** A frame is 87 packets and one lost packet costs the frame, for the whole subtree. At 0.02% loss that is 1.7%
of frames per hop, and at 1% loss in bursts of 2 it is 35%. No retransmission fits a 180 ms link. Parity always fits, but
every byte of it is taken from the lowest ranks.

**Design.** One cost function decides per frame: parity bytes, plus the probability that the parity fails times a loss
cost. The failure probability comes from a Poisson number of geometric bursts, which matches a simulated Gilbert channel
within 15%. Where a round trip fits before the arrival target, the loss cost shrinks to that of the delay. The
single-link figures are in [docs/benchmarks.md](../docs/benchmarks.md#others).

Below, whole scenarios are simulated, as means over generator seeds. `view_quality` differences under 0.5 points are
noise. "Lost" is the points booked as lost or late frames. Rows compare only within a table.

## NACK only, FEC only, hybrid

`bad_links` (1% loss in bursts of 2 on every link), 17 s, three seeds:

| repair | `view_quality` | lost | repair overhead | flips per viewer-minute | median excess latency |
| --- | --- | --- | --- | --- | --- |
| NACK only | 56.0 | 15.08 | 0.4% | 691 | 201 ms |
| FEC only | 82.4 | 0.56 | 10.7% | 18 | 115 ms |
| hybrid, a 600 ms delay costs as much as a loss | 82.7 | 0.31 | 9.5% | 11 | 114 ms |
| hybrid, 5 s | 82.8 | 0.45 | 8.5% | 15 | 126 ms |

Most hops have no round trip to spare, so the hybrid is mostly FEC. At 0.02% loss, going from 600 ms to 5 s cut the
overhead of `spin_storm` from 1.07% to 0.79% at the same latency. The default is 3 s.

## The cost of a lost frame

By bytes alone a lost frame is worth about two frames of parity. That is too low: repeated losses make the playout refuse
the stream and the forest leave the parent. `bad_links`, 14 s, six seeds:

| loss cost, in frames | `view_quality` | lost | repair overhead | flips |
| --- | --- | --- | --- | --- |
| 16 | 84.9 | 0.47 | 10.2% | 22 |
| 8 | 85.0 | 0.43 | 8.7% | 21 |
| 4 | 85.3 | 0.61 | 7.3% | 28 |
| 5 times the priority | 85.6 | 0.63 | 6.9% | 28 |

`spin_storm` (0.02% loss), 14 s, three seeds:

| loss cost | `view_quality` | lost | repair overhead | flips |
| --- | --- | --- | --- | --- |
| 8 | 88.8 | 0.02 | 0.73% | 29 |
| 1.5 times the priority | 88.6 | 0.28 | 0.40% | 39 |
| 0.1, which is no parity | 87.9 | 0.91 | 0.01% | 77 |

The optimum is flat. Chosen: 8, falling to 4 with the priority, the lowest cost that keeps 99.5% of frames on time on a
long link at 1% loss. Letting the cost rise above 8 for large subtrees gained nothing on 24 sites of `festival` (74.7
against 74.9). The factor for inter-frame coding estimates the frames until the next key frame. At 4, frames of four
packets got no parity at 0.2% loss, and the fault search met a single loss that cost a tenth of two seconds' quality. On that
schedule's topology without faults (60 s, six seeds), 8 raised the mean from 0.991 to 0.996; on `interframe` at 0.3 of its rate
(three seeds) it gave 0.798 against 0.801, within the noise.

## What failed

- **Two NACKs were too few.** In a burst of mean length 2 the second report is lost half the time that the first is, so
  NACK only lost 0.2% of frames on a 20 ms link with time for six attempts. A gap now also rides in the next three
  control packets, for 5 bytes each, and the test loses none.
- **The measured loss ratio alone is not enough.** At 0.02% one stream sees a loss every 4 s, so an estimate over a few
  seconds is often 0. The model never assumes less than 1 / (5,000 + packets since the last loss).

## Not built: parity across frames

One code over the frames that share a link would need about 5% of overhead at 1% loss, by the same model, and a third of
a symbol per frame at 0.02%. At the measured 0.3 points per 1% of overhead that is about one point on `bad_links` and 0.1
elsewhere. It would help most at scaled rates, where a frame of 9 packets cannot afford even one parity symbol:
`bad_links` at `rate_scale` 0.1 loses 2.0 points to lost frames. The price is that a damaged frame waits for its
successors, on every hop, and a decoder over symbols of several sizes and lifetimes.

## The price of a byte

Parity was priced as if every byte displaced a frame's. On idle 50 Mbps links with 0.5% loss and no time to retransmit,
0.5 Mbps streams lost 3 to 5% of their frames. The price now falls with the sixth power of the utilization below 75%.
At 1% loss and 180 ms, frames on time rise from 99.8% to 99.98%, for 19% of parity instead of 11%. Admission does not
count the difference, since it vanishes as the path fills.
The lower price applies only to measured loss: applied to the assumed loss of a clean path, it encoded parity for every frame.

That price gave large frames 19% of parity for 0.2% of frames, and broke a test's limit of 12%. It is gone. Spare capacity
now buys at most 6 symbols, only where no retransmission fits: those are the ones that small frames lacked. Frames of 3
packets at 0.5% loss arrive in time in 99.95% of cases.

## Layer 0 below a chain

Once trees carried their key frames in time, lost packets of layer 0 caused over half of the broken chains of
`hot_studio_day`: a frame of 9 packets got no parity, and its loss takes the upper layer's chain. Its loss cost now includes
that chain, in proportion to its priority. At the full rate, 8 seeds, the points lost to lost frames fell from 0.63 to 0.48
there, and from 0.57 to 0.40 on `studio_day_low_delay`. Three times the cost gave 0.43 and 0.38, and lost as much to bytes.
