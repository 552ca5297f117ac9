# Keeping promise 4 without a global clock

## Problem

A viewer knows a remote capture time only to within 11 ms: half of the 20 ms of path asymmetry that the promises allow,
and 1 ms for the estimators. Two streams may err in opposite directions, so of the 33 ms window only 11 ms is certain.
That suffices for cameras on the grid. It refuses cameras that cannot be triggered although they fit, and it makes
delivery sensitive to estimator errors: while the peer clock drifted under load, streams of one site that took different
paths appeared 13 to 20 ms apart, and playout dropped frames worth 6.9 points on `gateway_crash` and 0.4 on `rehearsal`.
(The estimator was then fixed, which by itself removed that loss.)

## Options

| option | certain window for one site's cameras | verdict |
| --- | --- | --- |
| Translated times only | 11 ms | The first version. |
| The publisher's own clock | 33 ms | Right only if cameras share a machine, as they happen to in the testbed. |
| The offset from the capture grid | 31 ms | Needs both cameras to have the same grid and the tick to be unambiguous; fails above 45 frames a second. |
| **A stamp on the gateway's clock, with that clock's id** | 31 ms | About 13 bytes a frame. Falls back to translated times for a moment after a failover. |

## Truthful reasons

The fault search found three wrong `unsynchronized` refusals, all with one cause that we first took for a clock error: a
restarted camera of rank 1 captured its first frames before it knew the grid, won the instant by weight, and the
streams on the grid were blamed. Now the envelope says whether a frame is off the grid, a stream on the grid is blamed
only from its third excluded frame, and a camera's first tick comes 15 ms after its start, so that the second is on the grid.

## Ticks for cameras

Slewing to a new grid would leave a camera outside every viewer's window for the length of the slew, so the scheduler
jumps, by a step of 0.5 to 1.5 periods, and a rate limiter keeps the average. A constant capture offset is compensated by
the median of three samples: two frames are off, which the absence allowance covers. On `straggler`, whose cameras step by
+30 and -12 ms, frames dropped as unsynchronized cost 0.02 points.
