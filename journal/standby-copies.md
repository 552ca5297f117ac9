# A crash during a long join

## The problem

In `gateway_crash`, the longest blank was 0.55 to 0.63 s. We traced the five gaps above 500 ms in six generator seeds. In each,
the viewer's own gateway crashed while a join with a round trip of 250 to 360 ms was under way. The first frames went to the dead
gateway, and its successor waited for a second round trip.

## The roofline

A join takes a round trip, and up to a period for the last frame of the previous view. A crash costs 50 ms and a round trip. With
the scenario's longest link of 180 ms, these are 427 and 410 ms, and 837 ms one after the other. The targets of 350 ms for the
blank and 400 ms for the switch are therefore out of reach for such a view, with or without a crash, unless it is prefetched.

## The choice

The parent also sends the two frames around the start of a join to the child's standby. The successor shows one of them, which
splits the gap in two, and answers the view within 500 ms. Only top ranks with a round trip of 150 ms or more are copied, with at
most 2% of the uplink. Simulator, rate scale 0.1, generator seeds 21, 22, 23 and 26, which we also used for the design:

| | longest blank by seed, ms | switch p99 of 351, ms | `view_quality` |
| --- | --- | --- | --- |
| No copies | 481, 633, 532, 554 | 555 | 0.8817 |
| Copies with spare capacity only | 484, 620, 649, 561 | 545 | 0.8818 |
| **Copies at the priority of their edge** | 497, 546, 451, 456 | 527 | 0.8803 |

A storm of view changes leaves no spare capacity. Sending the standby every stream would remove the second round trip too, at
twice the traffic, and was not built.

## What remains

- A relay that has just taken over grants a track whose frames it will not have for a round trip (546 ms).
- The slowest switches are those to a hot source, whose auction first refuses the top rank, with or without a crash.
- An inter-coded layer 0 gets no copies, since the standby would need a key frame.
