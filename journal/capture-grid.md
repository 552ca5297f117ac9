# The capture grid

## Problem

Cameras at all sites must capture within a few milliseconds of each other, at most 3 s after the processes start, over
360 ms round trips and an incomplete mesh. No site may be special, and a restart must not move the others.

## Options

We built only the last; the others failed on paper.

| option | why not |
| --- | --- |
| Ticks on the wall clock | Site clocks are up to 400 ms apart, and may step |
| Follow the site with the lowest id | Its restart moves every camera, and its loss needs an election |
| Average from random phases | Needs many round trips, and a ring can settle with a full turn of phase around it |
| **Adopt the senior grid at once, then average** | |

Adoption converges in one flood. Averaging then only has to cancel drift, so it can be slow and stable.

Seniority by id alone lets a restarted site win, and by age alone cannot be compared exactly across clocks. Age with a 1 s
tolerance, then id, is not transitive: three grids 0.7 s apart can beat each other in a cycle. Spreading the earliest
creation time separately makes the ages equal, and the ids then decide. A test holds that cycle.

## Results

In the simulator, the 8 sites of `gateway_crash` captured within 0.8 ms of each other in the first 2 s. Five sites in a chain
of 180 ms links agree within 2 ms after 3 s. Clocks 800 ppm apart stay within 3 ms, also 15 s after a 25 s partition.

While the peer clock was biased by queues, the whole grid drifted by 1 ms a second and spread over 5 ms. Errors that are
not opposite on the two ends of a link add up to a common drift; that made the bias visible.

The mean weighs a single bad offset by 1 / N. It is slow across one link between two large groups; the midpoint of the
extremes would be faster there, and would follow the worst offset. We did not measure that.

## Free-running rigs

With real cameras a duet's second studio was in 22% of the ticks, because each rig has its own phase and rate. The ticks
now lie at an offset from the grid's points, which follows the rigs.

| question | chosen | rejected on paper, and why |
| --- | --- | --- |
| Who moves the window | Anyone; the highest version and proposer win | A leader needs an election. The same function of the same inputs fails, since inputs arrive at different times and hysteresis is state |
| A tick's identity | Its time: the capture time less `grid_offset` | Tick numbers. Merging numberings by maximum never ends on a cycle with one link that errs by half a period, and steering them together takes minutes after a long partition |
| Who selects exposures | Each camera, by the nearest tick | The gateway for each rig. It would need failover state, and the gap already keeps the cameras from disagreeing |
| Coordinates | Offsets from grid points | Translated times, whose errors add up over hops |

`rig_model_test.cpp` runs the real selection and window code with random phases, drifts of -1,000, +667 and up to 100 ppm,
and delays of 20 to 180 ms. These are 100 runs of 30 s with eight 30 fps rigs, with one change each. A tick is good if it
holds every camera within 29 ms. A reselection is a tick at which some rig has a short or long interval.

| variant | good ticks | moves a run | reselections a run |
| --- | --- | --- | --- |
| **as built** | 99.991% | 11.4 | 1.62 |
| nearest exposure, fixed window | 73.5% | 0 | 1.83 |
| moves not announced | 97.6% | 13.4 | 8.95 |
| no look at the end of the horizon | 99.956% | 11.1 | 1.50 |
| no minimum gain | 99.991% | 15.6 | 1.64 |
| no discount for reselection | 99.991% | 11.7 | 2.19 |
| discount 0.6 instead of 0.8 | 99.971% | 11.6 | 1.42 |

With 2 ms of jitter in each timestamp, 99.77% of ticks were good in 200 runs, and the cameras of a rig disagreed in 0.07%.

What failed: a 25 and a 60 fps rig, 1,667 ppm apart, act as a vernier. The best position moved by 7 ms a second, and the cameras
published 446 frames instead of 450. The window now carries the sum of its shifts, which leaks at 1,500 ppm and is limited to
one period.

Selecting at most one exposure for each tick also failed, for 15 fps rigs: a move past one dropped a frame, which every viewer saw as an
absence. A sensor at the rate of the space now keeps all its exposures.

## Offset compensation

A free-running camera that reports its nearest tick made the compensation diverge: each step of the ticks added the same
error again. A limit on the offset would only have bounded the damage. Each step of 1 ms or more now tests whether the captures follow,
and three failures freeze the offset and make the camera a rig. Resetting the offset instead would throw a triggered camera
with jitter off the grid whenever it failed three tests by chance.

## Gossip in large spaces

Every gateway sent the whole table of rigs to every link on each change, and every gateway proposed moves. Now the table goes to a few
links in rotation, and eight sites propose. On `festival_day` (seed 11, 12 s at a twentieth of the rate), control traffic fell from 2.79 to
1.52 Mbps a site, at a quality of 0.573 in both.
