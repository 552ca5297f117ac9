# The baseline against the end of the round

Tag `baseline` (5567354) and 8ffc921, alternately, three times each, on real processes at full rate. The scenarios came from
the specification's generator with seed 903, which nothing was tuned to. Each run had 8 cores of a 32-core AMD EPYC virtual
machine, whose other cores were busy. No run had a violation, and the emulator never fell behind.

| Scenario | Baseline `view_quality` | Final | Baseline `blank_ms` max | Final |
| --- | --- | --- | --- | --- |
| `rehearsal` | 0.686, 0.867, 0.867 | 0.894, 0.890, 0.892 | 623, 584, 509 | 346, 406, 338 |
| `hot_studio` | 1.000, 1.000, 1.000 | 1.000, 1.000, 0.999 | 202, 194, 227 | 210, 199, 212 |
| `gateway_crash` | 0.864, 0.863, 0.864 | 0.883, 0.880, 0.884 | 530, 577, 554 | 414, 596, 706 |

The baseline's 0.686 was not investigated.

The specification's scenarios at 8ffc921, seeds 901 and 902, on real processes, one run each on an 8-core machine. Neither
checker found a violation. The emulator fell behind in the marked runs.

| Scenario | `view_quality` | Of the bound |
| --- | --- | --- |
| `ample` | 0.998*, 0.998 | the same; no refusal |
| `hot_studio` | 0.994, 1.000 | 0.998, 1.000 |
| `rehearsal` | 0.854, 0.918 | 0.949, 0.962 |
| `spin_storm` | 0.886, 0.897 | 0.953, 0.964 |
| `straggler` | 0.900*, 0.861 | 0.963, 0.941 |
| `gateway_crash` | 0.884*, 0.905 | 0.954, 0.969 |
| `bad_links` | 0.862, 0.835* | 0.942, 0.935 |
| `interframe` | 0.795, 0.837 | 0.855, 0.900 |

The limit on turnover was tuned on `dance_clips` with seeds 1 to 3, so docs/performance.md now uses 901 to 903.

## An earlier comparison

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

### The specification's scenarios at 1e4882e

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
