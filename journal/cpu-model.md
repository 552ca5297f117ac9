# A deterministic CPU model, and shedding at ordinary sites

## Problem

On real processes, 32 sites with 64% of the CPU time that they had used fell to a quality of 0.21 (0.4.0). The simulator
could not replay that: `--cpu-time-factor` reads a real clock. That option stays, because a model of counts cannot see one
long computation.

The load below is `festival_day` cut to 32 sites with 2 gateways, 4 cameras and 2 viewers each, at a rate scale of 0.05.
Ranked streams of removed sites and cameras are mapped to the remaining ones by remainder. Each figure is one run.

## The model

The ratios of the costs in `cpu_model.cpp` are estimates. One common factor of about 2.6 was fitted to the 16-site run of
0.4.0 on a heavily shared machine, so the costs are those of contended cores. No cost was measured by itself.

| Cores | Real, 0.4.0 | Model before the factor | Ratio |
| --- | --- | --- | --- |
| An active gateway of 16 sites | 0.116 | 0.044 | 2.6 |
| A standby of 16 sites | 0.032 | 0.013 | 2.5 |
| All gateways of 16 sites | 2.22 | 0.82 | 2.7 |
| All gateways of 32 sites | 4.7 | 1.88 | 2.5 |

In the squeeze, each site's `cpu_share` is 0.67 of what its active gateway uses with a whole core. Without shedding, the
first model gave a quality of 0.27 and a coverage of 0.55, against 0.97 and 0.99 with whole cores. At 0.4 of the need the
quality was 0.02. That model still read a whole backlog in one turn.

## Shedding, simulated

Frames were lost to turns of 20 to 45 ms on paths with little slack. With one fixed level at all sites:

| Shed | Quality | Coverage |
| --- | --- | --- |
| Probes and prefetches | 0.36 | 0.67 |
| Also upper layers below rank 2 | 0.60 | 0.97 |
| Also upper layers below rank 1 | 0.51 | 0.98 |
| The same, and relaying | 0.44 | 0.89 |
| All upper layers | 0.31 | 1.00 |

With each gateway choosing its own level:

| Order | Quality | Coverage |
| --- | --- | --- |
| Probes, relaying, upper layers, low ranks | 0.47 | 0.80 |
| Relaying after upper layers | 0.53 | 0.92 |
| The same, but probes continue | 0.46 | 0.90 |
| Relaying and low ranks only at turns of over 40 ms (chosen) | 0.52 | 0.94 |

The first order was the plan. It fails because the popular sources' uplinks are full, so a relay that withdraws takes layer
0 from other sites. A popular source also stays saturated whatever its own viewers lose, so without the limit of 40 ms it
refused their low ranks in vain.

A fixed level beats the controller by 0.07. A probable cause is that each restored upper layer waits for a key frame. A
source does not yet shed its own copies to other sites, since that needs `cpu_full` as a cause in the Forest.

## Takeovers, simulated

A turn's datagrams leave when it ends. A turn of 30 ms that began too early for a heartbeat, followed by another, exceeds the
timeout of 50 ms. Eight seeds of the squeeze had 8 takeovers. With a heartbeat every 2 ms after a slow turn they had 2. Keeping
that interval throughout the overload cut the quality to 0.41, so it ends at the first step of shedding. Three seeds then
had a quality of 0.52 to 0.55 and a coverage of 0.94 to 0.96. A single turn can still outlast the timeout, since no budget
limits the packets that it sends to other sites.
