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

Liveness notices have since replaced those heartbeats: see [failure-detector.md](failure-detector.md).

## The real squeeze

`bench/gateway/measure_squeeze.py` confines the 64 gateways to 2 of 8 cores for 5 s. They use 3.1 to 3.7 cores before, so they
get 54 to 65% of their need. The machine is a 2.1 GHz Xeon whose other 24 cores were busy. A single figure
is one run.

| Build | Quality | Coverage | Takeovers |
| --- | --- | --- | --- |
| 0.4.0, five runs | 0.03 to 0.08 | 0.05 to 0.12 | 36 to 115 |
| Run-queue delay counts as load, with the shedding above and liveness notices, three runs | 0.04 to 0.06 | 0.05 to 0.10 | 0; 1 in a run with a profiler |
| The Forest's intervals are up to 10 times longer, and turns 10 ms apart, on the active gateways | 0.12 | 0.26 | 0 |
| All control work every 90 ms; standbys too; no compression, no moves; longer timeouts for requests | 0.60 | 0.76 | 0 |
| The throttle starts with the first sample, and upper layers are shed on full cores | 0.64, 0.72, 0.72 | 0.88, 0.90, 0.90 | 0 |
| A sudden wait for a core is reported before its interval ends | 0.72, 0.81, 0.68 | 0.91, 0.95, 0.89 | 0 |

In the last run, the coverage was 0.92 before the squeeze, against 0.98 in the others, and most gateways were already throttled.
So the last step's gain is within the noise. 29 sites with 68% of their need had 0.85 and 0.97, in one run of the fifth row.

The model had misled the first design. It charges mostly for packets, so shedding frames helped. In the real profile of a
squeezed gateway, frames were about a tenth of the time, and the deflate of control messages alone 14%. The standbys took a third of
the cores, since the scheduler favours light processes, and they did not count as overloaded. Late frames also failed requests,
whose repetition was more control work.

Throttled, the gateways need 1.8 to 1.9 cores, and have a quality of 0.85 to 0.87 against 0.93. The throttle at first ended only on cores
that were 45% idle, and so stayed on after the handshakes of the start. It now ends at 30%, after a time that differs between
sites. It can still stay on where the unthrottled space would just fit. It is off below 8 other sites, where it was not measured.

In the simulator, eight seeds with 67% of the need have no takeover, a quality of 0.65 to 0.70, and a coverage of 0.87 to 0.91 from
the start of the squeeze. That coverage is below the 0.94 above, whose scoring window was not reproduced. The simulator has no
run queue, so its throttle starts after 0.4 s. 256 sites were not run.

## The first second of a squeeze

On an EPYC machine the 64 gateways use 3.1 to 3.9 cores, so 2 cores are 51 to 65% of that. By half seconds, the coverage lost 34 to 65%
in the first, 11 to 52% in the second, and then about 3%. Until every gateway is throttled, the gateways fall behind, and the throttled
load nearly fills the cores, so that backlog drained slowly. One step of shedding for each 0.6 s came too late for it. A throttled gateway
that waits for a core for 40% of the time now keeps the upper layers of only two ranks at once.

| Variant | Quality | Coverage |
| --- | --- | --- |
| Before, 7 runs | 0.50 to 0.69 | 0.78 to 0.91 |
| **Two ranks at once**, 6 runs | 0.56 to 0.71 | 0.89 to 0.95; 5 runs have 0.93 or more |
| The same with turns 7 ms apart, 2 runs | 0.58, 0.66 | 0.89, 0.97; one takeover |
| The same with 5 ms, 2 runs | 0.59, 0.64 | 0.94, 0.95 |
| One rank at once, with turns 5 ms apart, 2 runs | 0.42, 0.68 | 0.92, 0.97 |
| Turns 3 ms apart without the step, 1 run | 0.37 | 0.77 |
| A standby's turns 40 ms apart without the step, 1 run | 0.66 | 0.90 |

Seeds 21 to 23 were not used to choose, and ran alternately: 0.953, 0.891 and 0.929 with the step, against 0.907, 0.779 and 0.794. With 3
cores the coverage is 0.99, and 26 sites on 2 cores have 0.97. No whole number of cores is two thirds of the need. Runs during which a compiler
shared the cores are left out; they had a coverage of 0.71 to 0.93, and lost quality before the squeeze too.

26 sites on one core, a third of their need, collapse with every variant, to a coverage of 0.09 to 0.26. One of those four runs, with turns 5 ms
apart, had a takeover. Neither that one nor the one above was traced. The profile of a throttled gateway is flat: no function has over 2.5%.
