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

## Source routing

1,000 spectators at the full rates cost `studio_day` 2.3, 1.5, 1.6 and 0.4 points on simulator seeds 1 to 4.

**The noise** is larger than the limit of 1 point. Without any audience, those four seeds gave 0.768, 0.817, 0.803 and 0.813. Most of it is
`chain_after_loss`, from downlinks that overflow. So the total of one pair says little, and the trace used `--loss-breakdown`.

The audience's upper layers as a load, and the budget, were wrong suspects. With 40 spectators that rank every camera, withholding upper layers, or
the budget too, changed nothing on two seeds (0.810 to 0.822). The count of key frames did not rise systematically either. Two causes were real.

| Cause | Change | Gain |
| --- | --- | --- |
| The auction's copies are reserved ahead of routed ones, and so were base layers for edges beyond the budget | They are not reserved, and the auction admits them after the routed copies' rate | A studio with 16 cameras and 65 Mbps: from 20.5 points to 0. On `studio_day` no visible gain, and the audience's coverage falls from 0.997 to 0.99 |
| The origin joined a routed tree wherever that was free, often at the end of a slow path. It then could not relay that track, so sites that need it were refused or joined late | Each plan searches without the requests and copies for edges, and then adds them without moving anybody | See below |

| `studio_day`, 1,000 spectators | Generator seeds | Studios' loss | Of it, `unreachable` | `joining` |
| --- | --- | --- | --- | --- |
| The first change only | 9101 to 9103 | -0.5, 3.4, 2.1 | 0.25, 0.86, 0.22 | 0.39, 0.78, 0.32 |
| Both | 9104 to 9106, not used before | 0.7, 1.1, -1.3 | under 0.2 | 0.08, 0.00, 0.03 |

The mean is now 0.2, but three pairs of totals leave it uncertain by about 0.7. The last two columns are the better evidence. The first row also
treated a path through the origin like one through a site without a request. That alone did not help, and the second change replaced it. A run takes 15 CPU-minutes.

A busy studio as the origin of 15 Mbps streams was left as it is. The audience already gets its idle uplink, so more coverage would come out of the studios' share.

## Inter-coded streams

- **A new stream froze the view for 390 ms.** The edge withheld its dependent frames, so the playout saw no progress and waited. The edge
  now sends them, and the gap is 76 ms, or 167 ms if the new studio is 100 ms further away. Telling the playout not to wait was rejected: it
  would then overtake a distant studio's key frame. A stream that no edge has yet still costs the round trip to its studio, up to 360 ms.
- **A spectator of whole frames could wait for ever.** The limit counted from each layer's newest key frame, and periodic ones that never
  coincide kept it shut. It now counts from the last key frame of all layers, and is 1 s as for layer 0. Audience seed 121 found this.
