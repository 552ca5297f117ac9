# Edges and the isolation of the audience

**Problem.** Sites that stood in for edges cost the studios 7 points with 1,000 viewers, a ninth one switched source routing off,
and their viewers could not move. [docs/edges.md](../docs/edges.md) describes the design. This page records the choices.

## The tree

| Option | Result |
| --- | --- |
| Edges as sites in the auction | The problem above. |
| A fixed tree in the space file | One lost edge cuts off its subtree, and a spare parent can close a loop. |
| Each parent offers its path, and an edge chooses (chosen) | No coordinator and no stored state. A loop is visible in the path. |

"One copy from a studio" is enforced by the gateway, which has one slot for edges, and not by the edges' files. Two failures shaped the slot:

- A draining edge held the slot until it exited, and its child had no parent meanwhile. A draining edge now has a slot of its own.
- An edge that could send but not receive kept its old parent for the 500 ms overlap, although it had no new one, and so held
  the slot. The fault search found this. An edge without a parent now withdraws its demand at once.

An edge's credential is the most exposed one of a space. At first any holder could offer itself as a parent. Now a parent must answer
at a configured address.

## Capture-time bounds

| Option | Cost |
| --- | --- |
| Each edge has time sources, as a gateway does | An edge needs configuration and state, and a spectator's promises depend on a rented machine's clock. |
| Pass the origin's stamp down unchanged | Each viewer would need a bound to the origin's clock through every hop. |
| Restate the parent's bounds on the edge's clock (chosen) | Each hop takes its round trip from the deadline. Studios without time sources need `sync_scope = site`. |

With the third option a viewer cannot tell an edge from a gateway, so the library and the last hop have no special case.

The edge does not use `FrameSubscription`. That class is a viewer's session: a ranking of at most 64 streams, and whole frames.
An edge needs a weight for each layer of 1,024 streams, and forwards packets before a frame is complete.

## Isolation

The figures are the studios' loss in points (0.01 of quality), from `bench/gateway/measure_audience_cost.py` with 100 spectators, a tenth of the
rates, and seeds 1 to 3. Two runs of one seed that differ in any packet differ by about 1 point, so only the trend counts.

| Variant, `studio_day` with a relay as the origin | Loss |
| --- | --- |
| The audience bids below every viewer's last rank | 1.24 |
| The same, with frames for edges last in every queue | 1.54 |
| The audience gets base layers only | 0.72 |
| The audience gets only the budget's tracks (its coverage falls to 0.88) | 0.50 |

A low bid alone was not enough. The audience's copies also took a place in the search for trees, counted as load on the origin's
downlink, and fell back to the auction when refused. The chosen design removes all three, and keeps upper layers for the audience.
[docs/edges.md](../docs/edges.md#measured-cost) has its figures. In some runs the studios gain. The likely reason, which is not verified, is that the relay
already holds tracks that it can also forward to them.

Two more failures:

- With a studio as the origin and 15 Mbps streams, the origin requested layers that its own uplink could not pass on, and the studios lost 1.0 point while
  the audience got almost nothing. It now requests only admitted layers. The loss is 0.8 with 1,000 spectators, which is within the noise of the first figure.
- At full rates the audience's coverage was 0.85. An edge took its spectators for viewers behind one shared line, and limited them together.
  `SharedHopLimiter` is off on edges, and the coverage is 0.995.

At the full rates, 100 spectators that rank all cameras evenly cost `studio_day` -0.2 points on average over five seeds, from -2.5 to
1.2. With only layer 0 for the audience the mean is -1.0, and without the budget 0.0. So one seed says little.

1,000 spectators at the full rates cost it 2.3, 1.5, 1.6 and 0.4 points on seeds 1 to 4, which misses the limit of 1. The cause is not
traced. The audience's upper layers are the first suspect, since withholding them gained 0.8 points above. Such a run takes 13 CPU-minutes.

## Inter-coded streams

- **A new stream froze the view for 390 ms.** The edge withheld its dependent frames, so the playout saw no progress and waited. The edge
  now sends them, and the gap is 76 ms, or 167 ms if the new studio is 100 ms further away. Telling the playout not to wait was rejected: it
  would then overtake a distant studio's key frame. A stream that no edge has yet still costs the round trip to its studio, up to 360 ms.
- **A spectator of whole frames could wait for ever.** The limit counted from each layer's newest key frame, and periodic ones that never
  coincide kept it shut. It now counts from the last key frame of all layers, and is 1 s as for layer 0. Audience seed 121 found this.
