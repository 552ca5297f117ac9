# The baseline against the end of the round

Tag `baseline` (5567354) and 8293056, alternately, three times each, on real processes at full rate. The scenarios came from
the specification's generator with seed 777, which nothing was tuned to. The three ran side by side, on 10 cores each of an
otherwise idle 32-core AMD EPYC virtual machine. No run had a violation, and the emulator never fell behind.

| Scenario | Baseline `view_quality` | Final | Baseline `blank_ms` max | Final |
| --- | --- | --- | --- | --- |
| `rehearsal` | 0.845, 0.848, 0.848 | 0.864, 0.876, 0.870 | 492, 439, 476 | 319, 316, 329 |
| `hot_studio` | 1.000, 0.999, 1.000 | 0.999, 1.000, 1.000 | 182, 188, 181 | 184, 193, 183 |
| `gateway_crash` | 0.858, 0.857, 0.861 | 0.875, 0.874, 0.870 | 664, 640, 549 | 564, 600, 621 |

The gain here is small because the baseline already had the auction. Most of the later work went into other bottlenecks
(forest-bottlenecks.md), faults and scale.

## The specification's scenarios

Real processes at 1e4882e, one run each on an 8-core machine, for generator seeds 1, 101, 102 and 103. The trees were tuned on
seeds 11 to 18, and other parts partly on seed 1; 101 to 103 were only ever measured. No violation from either checker.

| Scenario | `view_quality` | Of the bound |
| --- | --- | --- |
| `ample` | 0.998, 0.998, 0.997, 0.997 | the same; no refusal |
| `hot_studio` | 1.000, 0.999, 1.000, 0.999 | the same |
| `rehearsal` | 0.836, 0.885, 0.866, 0.896 | 0.903, 0.966, 0.949, 0.958 |
| `spin_storm` | 0.874, 0.873, 0.864, 0.890 | 0.950, 0.957, 0.949, 0.955 |
| `straggler` | 0.861, 0.880, 0.894, 0.913 | 0.972, 0.975, 0.951, 0.972 |
| `gateway_crash` | 0.875, 0.875, 0.867, 0.854 | 0.960, 0.959, 0.957, 0.910 |
| `bad_links` | 0.807, 0.831, 0.875, 0.860 | 0.934, 0.943, 0.951, 0.934 |
| `interframe` | 0.795, 0.787, 0.783, 0.785 | 0.864, 0.862, 0.861, 0.842 |

The emulator fell behind in `rehearsal` seed 1, `gateway_crash` seed 103 and two `ample` runs. Repeated on 10 cores at 8293056,
the first two scored 0.883 and 0.897. An earlier pass, at f529bb8, had 4 refusals in one `ample` run in which the emulator fell
behind.

Four of the 36 runs behind docs/performance.md were repeated for the same reason. They had scored 0.903 (`hot_studio`), 0.816
(`bad_links`), 0.689 (`dance_clips`) and 0.813 (`throughput_traces`). The other two `dance_clips` runs were repeated after the
turnover limit, from 0.918 and 0.910.

In the simulator at 1e4882e, `festival` scored 0.736, 0.702, 0.789 and 0.730 (0.93 to 0.96 of its bound), and 0.746 at full
rate, without a violation. `festival_256` scored 0.616, and one viewer of 4,000 missed the 1 s recovery after the crash; at
ff8692e it had scored 0.610 with none.
