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
