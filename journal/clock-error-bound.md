# A clock error bound in every frame

## Problem

Fixed margins (11 ms for other sites, 8 ms for the own) let frames through late when CPUs were starved
([cpu-starvation.md](cpu-starvation.md)), in 1 of 132 real runs. That is too rare to work with, so two tools came first.

- **Traces.** Real runs with all site clocks set to true time logged every clock sample. Replaying them through
  `PeerClock`, with a skew of up to 200 ppm added, gives the true error of each session beside any candidate bound.
- **Stalls in the simulator.** A preempted turn sends its datagrams late and reads late. On the shipped scenarios this
  rarely broke a promise (3 of 42 runs), since hardly anything was delivered. Small spaces with a trailing camera, whose
  instants wait for their deadline, break one in about every tenth run.

The traces showed the error of one hop between sites at up to 3.9 ms on two cores, 11.6 ms on one, 125 ms in a session's first
exchanges, and 134 ms for the festival on six cores. The estimator's own figure said 5 to 8 ms. Kernel receive timestamps
were already in use; the cause is a direction in which *no* packet passes without a stall for many seconds.

One cause was not in the product. The synthetic camera read the true clock and then the library's, so a preemption in
between made the history's capture time earlier by its whole length. It now reads them again if they are over 100 µs apart.
How many of the earlier late frames that explains is unknown.

## The bound of one hop

Inside a site, delays are positive, so the larger direction's least recent delay bounds the error outright. No sample of
any trace exceeded it. Between sites that gives half the round trip, which is useless. There the error is the recent excess
over the base delay, plus half of what the base itself hides. The second part can only be estimated.

| Estimate of what a base hides | Result |
| --- | --- |
| The former figure: smoothed, from the round trip's excess, at most about 8 ms | Median 2.0 to 2.2 ms in normal runs; exceeded by 120 ms under starvation |
| The distance from the least to the fourth-least of 16 delays, plus the median's excess over 10 ms | Median 1 ms. With stalls uniform up to 200 ms in one direction, 31% of sessions exceeded it at some time, by up to 72 ms |
| **That, with the distance counted quadratically above 2 ms** | Median 1.2 ms; 2.4% of those sessions, none after 40 exchanges. Stalls up to 20 and 60 ms: 6%, by up to 6 and 17 ms |
| Drift allowance 150 or 100 ppm instead of 250 | Median 0.9 or 0.7 ms. Rejected: two clocks may differ by 200 ppm |

On the traces the chosen bound is exceeded by at most 2.1 ms, and by 0.5 ms at the 99th percentile, mostly where a paced
queue that drained was taken for drift. That breaks a promise only on a path that also uses its whole asymmetry.
The unit test's limit for uncovered samples was first guessed at 1% of the large errors; it measured 1.4%, and asserts 2%.

The estimator changed in two ways. It stays in acquisition until both bases have been repeated. And an asymmetry beyond
20 ms on the fastest path so far is taken for the end of a queue at any time, not only in the first 8 s. While such a queue
stands, no packet can show it.

## Summing

Each hop adds its bound to two bytes in the segment's description. The deadline and the order of instants use the plain sum
plus the asymmetry margin. For the sync window, two plain sums left too little of the 33 ms:

| Rule for two frames of different sites | Points dropped as unsynchronized: `bad_links`, `festival`, `rehearsal` |
| --- | --- |
| Both errors and both margins | 3.0, 0.5, 0.2 |
| **In quadrature if both frames are on the grid** | 0, 0, 0 |

(The second row is of other seeds.) This is a deliberate departure from the worst case. Two frames on the grid are out
of sync only if their sites' grids are 33 ms apart or the ticks differ, and the rule fails only if both paths also have
their full asymmetry, in opposite directions. Without asymmetry it is sound, and frames off the grid get the plain sum.
The condition later became a difference of at most 8 ms between the offsets from the grid ([promise-audit.md](promise-audit.md)).
The viewer's own hop is left out by comparing on its gateway's clock; otherwise a slow wireless hop would count twice.

The random-input test found one bug at once: with errors that vary, a later tick can expire before an earlier one, and the
release loop checked only the first.

## Reasons

`unsynchronized` was given whenever frames differed persistently, also when two sites' grids disagreed or the grid had moved
after a tick. Now a camera must have missed its tick. `offline` was given after 600 ms without a complete frame, also when the
gateway had stalled, the frames were too late, or the camera was still connecting after a restart. Now it needs the camera's
word, 1.8 s of silence while the gateway ran, or no session 5 s after the gateway's start. A killed camera is therefore
`unreachable` for 1.2 s longer.

## Results

1,000 random spaces of 2 to 4 sites in the simulator, with stalls from 1% of turns up to 200 ms to all turns up to 15 ms.
Runs with a violation:

| | late | spread | order | reason | recovery | mean quality |
| --- | --- | --- | --- | --- | --- | --- |
| Fixed margins | 64 | 30 | 20 | 30 | 1 | 0.720 |
| Bound | 0 | 0 | 0 | 0 | 0 | 0.695 |

3,000 further spaces had no violation but three missed recoveries, all with stalls of up to 400 ms in every process.

Real processes: 60 runs of four 8-studio scenarios, 14 s each, on one or two cores at `rate_scale` 0.1 and 0.3, where
quality is 0.00 to 0.56. None of their 84,000 scored instants was late, out of sync or out of order. At the former rate of 1
in 132 that proves little by itself. Two kinds of violation remain, both only on one core:

- Ten runs had `offline` without a cause in the scenario. Each time the camera's history has a gap just before, and the
  synthetic camera drops only frames that it is over 1 s late for: it really did not publish.
- All 12 runs with a crash missed the 1 s recovery. In the cases examined, either nothing was delivered at all, or only
  streams of the previous view, and an instant cannot be empty.

## Cost

A remote frame's bound is 2.5 ms at the median and 7 ms at the 99th percentile, against a true error of about 1 ms. Each
millisecond taken from the deadline costs nearly 0.1 points. Simulator, `rate_scale` 0.1, means of seeds 11 to 18; such a mean
varies by about 0.002 with any change to the trees.

| Variant | `rehearsal` | `spin_storm` | `straggler` |
| --- | --- | --- | --- |
| Fixed 11 ms | .8763 | .8749 | .8943 |
| Bound (an earlier commit, where fixed margins gave .8760, .8765, .8909) | .8735 | .8738 | .8901 |
| Trees count the bound as delay | .8742 | .8750 | .8909 |
| **That, and a wake-up margin of 1 ms instead of 2** | .8758 | .8759 | .8909 |
| That, and send targets earlier by the bound | .8752 | .8751 | .8902 |

At 64 sites, frames that only the bound makes late cost 0.24 points. Not built: separate bounds for early and late errors,
for an estimated gain of under 0.1 points.
