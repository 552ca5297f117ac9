# Clock offsets under CPU starvation

## Problem

Overloaded machines delivered late and unsynchronized frames. A stall may cost quality, but never a promise. To measure
it, the full-rate 8-studio scenarios, which need 5 cores, ran for 14 s on 1, 2 or 3 cores. Quality there is 0.00 to 0.55.

At first nearly every late frame was of the viewer's own site. Such streams had a margin of only 1 ms, and an offset that is
measured while a process stalls in one direction is wrong by up to the round trip.

## Options

| Change | Runs | With a late frame (worst) | With an instant out of sync or order |
| --- | --- | --- | --- |
| None | 33 | 3 (35 ms) | 0 |
| Each hop inside a site moves the capture time to the earliest possible one | 132 | 0 | 9 |
| The deadline margin grows with both local round trips | 132 | 3 (3.3 ms) | 0 |
| **That, and the margin is at least 8 ms** | 132 | 1 (6.5 ms) | 0 |

Moving capture times was a wrong guess: it is safe for the deadline, but it made frames of neighbouring ticks look
simultaneous. A margin cannot do that.

## What remained

The viewer learnt only the publisher's error bound, not that of each hop. The festival on one idle 32-core machine, at
`rate_scale` 0.03, still had 12 late frames and one instant out of order. [clock-error-bound.md](clock-error-bound.md)
replaced these margins.
