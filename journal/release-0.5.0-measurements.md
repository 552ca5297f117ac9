# The measurements of 0.5.0, against 0.4.0

"0.5.0" is commit b3b59d8d, and "0.4.0" is a8ae903b. Both were built by `./run` on an idle virtual machine with 32 AMD EPYC cores.
They ran alternately, 0.4.0 first, in three rounds with the generator seeds 1201, 1202 and 1203. No tuning used those seeds. Each round ran
the scenarios, the audiences and the relay job one at a time. No run was repeated or left out. A generator and a checker that are
independent of this repository wrote the scenarios and scored the histories.

The seeds differ more than the releases do, so compare the two rows of one seed. The host was not equally quiet:

| Seed | 1201 | 1202 | 1203 |
| --- | --- | --- | --- |
| Stolen core-seconds in the round of 0.4.0, of 223 to 231 s | 8.3 | 1.6 | 1.1 |
| The same for 0.5.0, of 249 to 326 s | 17.6 | 1.5 | 26.6, with `festival_day` |

## Summary

- **Better:** a core serves 750 native viewers, where 0.4.0 is at its limit with 250. On `dancer_day`, the mean layer drops fall from 26 to 12 a
  minute, and the median added latency from 28 to 22 ms. Both fall on every seed.
- **Equal:** the quality of `studio_day`, `dancer_day` and `gateway_crash`, the median view changes of the first two, and the blanks.
- **Worse:** relaying at fan-out 1, in all three pairs. `ensemble_day` on seed 1201, where the emulator fell behind.
  `dancer_day`'s added latency at the 99th percentile on that seed, though its mean falls from 141 to 121 ms.
- **One violation**, on 64 sites that overloaded the machine.

## Scenarios on real processes

`build/viewcast testbed SCENARIO.json --output-directory OUTPUT`, at the full rate except for `festival_day`. Times are in ms.

| Scenario | Seed | Release | Quality | Coverage | Worst viewer | Layer drops a minute | Latency p50 | Added latency p50; p99 | Switch p50; p99 | Longest blank |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `studio_day` | 1201 | 0.4.0 | 0.5841 | 0.9947 | 0.310 | 28.9 | 255.2 | 66.0; 182.3 | 35.3; 152.2 | 391.7 |
| `studio_day` | 1201 | 0.5.0 | 0.5793 | 0.9940 | 0.316 | 28.9 | 256.9 | 67.0; 183.9 | 34.7; 152.4 | 462.6 |
| `studio_day` | 1202 | 0.4.0 | 0.7351 | 0.9964 | 0.483 | 28.1 | 253.2 | 91.9; 193.4 | 37.1; 175.3 | 268.4 |
| `studio_day` | 1202 | 0.5.0 | 0.7377 | 0.9975 | 0.477 | 27.1 | 249.5 | 90.0; 191.6 | 36.6; 144.9 | 240.1 |
| `studio_day` | 1203 | 0.4.0 | 0.7884 | 0.9951 | 0.403 | 20.3 | 256.0 | 106.9; 208.5 | 37.4; 157.6 | 414.9 |
| `studio_day` | 1203 | 0.5.0 | 0.7879 | 0.9955 | 0.413 | 19.0 | 251.6 | 97.9; 204.4 | 36.4; 149.3 | 418.1 |
| `dancer_day` | 1201 | 0.4.0 | 0.9961 | 0.9979 | 0.987 | 34.4 | 223.1 | 30.8; 139.4 | 19.5; 137.6 | 342.6 |
| `dancer_day` | 1201 | 0.5.0 | 0.9955 | 0.9976 | 0.983 | 26.9 | 213.4 | 27.1; 153.5 | 18.9; 130.5 | 357.9 |
| `dancer_day` | 1202 | 0.4.0 | 0.9978 | 0.9988 | 0.993 | 23.0 | 180.6 | 25.0; 151.8 | 18.7; 148.0 | 280.2 |
| `dancer_day` | 1202 | 0.5.0 | 0.9981 | 0.9986 | 0.992 | 7.2 | 170.7 | 18.1; 120.4 | 19.5; 183.1 | 331.5 |
| `dancer_day` | 1203 | 0.4.0 | 0.9974 | 0.9981 | 0.986 | 21.6 | 177.7 | 28.2; 132.4 | 19.4; 133.1 | 380.6 |
| `dancer_day` | 1203 | 0.5.0 | 0.9978 | 0.9980 | 0.987 | 2.8 | 157.0 | 19.6; 88.5 | 19.4; 134.7 | 378.5 |
| `ensemble_day` | 1201 | 0.4.0 | 0.9851 | 0.9925 | 0.953 | 193.3 | 286.0 | 45.3; 95.9 | | 81.4 |
| `ensemble_day` | 1201 | 0.5.0 | 0.9592 | 0.9823 | 0.907 | 312.3 | 289.5 | 46.4; 101.2 | | 79.3 |
| `ensemble_day` | 1202 | 0.4.0 | 0.9921 | 0.9964 | 0.965 | 130.0 | 281.7 | 53.1; 87.9 | | 80.4 |
| `ensemble_day` | 1202 | 0.5.0 | 0.9940 | 0.9972 | 0.974 | 70.5 | 274.9 | 46.3; 85.5 | | 88.5 |
| `ensemble_day` | 1203 | 0.4.0 | 0.9950 | 0.9967 | 0.976 | 71.2 | 263.0 | 52.6; 108.4 | | 121.9 |
| `ensemble_day` | 1203 | 0.5.0 | 0.9967 | 0.9980 | 0.992 | 55.0 | 253.9 | 45.6; 104.4 | | 123.5 |
| `gateway_crash` | 1201 | 0.4.0 | 0.8656 | 0.8656 | 0.745 | 0.0 | 202.6 | 114.8; 243.3 | 153.3; 427.1 | 456.0 |
| `gateway_crash` | 1201 | 0.5.0 | 0.8774 | 0.8774 | 0.768 | 0.0 | 197.1 | 108.8; 245.5 | 146.5; 436.0 | 474.7 |
| `gateway_crash` | 1202 | 0.4.0 | 0.9005 | 0.9005 | 0.704 | 0.0 | 204.4 | 122.3; 234.9 | 138.5; 636.6 | 441.3 |
| `gateway_crash` | 1202 | 0.5.0 | 0.9067 | 0.9067 | 0.805 | 0.0 | 205.9 | 123.0; 240.7 | 137.7; 483.4 | 447.0 |
| `gateway_crash` | 1203 | 0.4.0 | 0.8874 | 0.8874 | 0.797 | 0.0 | 203.9 | 113.4; 243.9 | 149.8; 503.6 | 447.1 |
| `gateway_crash` | 1203 | 0.5.0 | 0.8858 | 0.8858 | 0.773 | 0.0 | 204.3 | 115.9; 244.6 | 199.5; 528.0 | 467.5 |
| `studio_day_scalable` | 1202 | 0.5.0 | 0.8612 | 0.9963 | 0.732 | 86.1 | 266.5 | 100.4; 205.2 | 36.9; 143.6 | 259.0 |
| `festival_day` | 1203 | 0.5.0 | 0.2342 | 0.6761 | 0.060 | 19.7 | 286.1 | 112.9; 202.8 | 290.9; 2369.6 | 2766.3 |

The emulator fell behind in two runs, both of 0.5.0:

- `ensemble_day` on seed 1201. The round had twice the stolen time of 0.4.0's, and the simulator gives 0.995 for that file. Stolen time was not
  recorded for single runs, so it is only the likely cause.
- `festival_day`, with 64 sites and 1,000 viewers at `--rate-scale 0.05`. **One viewer had `view_lost_in_crash`**, at 18.6 s. The run shows that this machine
  cannot carry the scenario, and gives no figure for the overlay. Three later alternating pairs on the same seeds, with 4bb00585, gave 0.276, 0.233 and 0.244,
  against 0.028, 0.033 and 0.013 for 0.4.0. The emulator fell behind in all six. `viewcast check` found violations in two runs of 0.5.0, and in all of 0.4.0.

No other run had a violation.

## Native viewers of one core

[The manual](../docs/benchmarks.md#a-gateways-native-viewers) has the load. The two gateways had one core each, the studio 4, and the viewers' 16 processes 24.
Each cell has the three rounds. No run had a violation, and stolen time was at most 0.01 cores.

| Viewers | Release | Share of the frames | With both layers | Gateways' cores | Unplanned takeovers |
| --- | --- | --- | --- | --- | --- |
| 250 | 0.4.0 | 0.999, 0.964, 1 | 0.885, 0.452, 1.000 | 0.90, 1.00, 0.77 | 0, 0, 0 |
| 250 | 0.5.0 | 1, 1, 1 | 1, 1, 1 | 0.37, 0.32, 0.38 | 0, 0, 0 |
| 750 | 0.4.0 | 0.027, 0.034, 0.027 | 0.002, 0.006, 0.009 | 0.98, 0.97, 1.00 | 9, 7, 3 |
| 750 | 0.5.0 | 1, 1, 1 | 1, 1, 1 | 0.82, 0.84, 0.88 | 0, 0, 0 |
| 1,200 | 0.5.0 | 0.701, 0.967, 0.961 | 0, 0, 0 | 0.96, 0.94, 0.95 | 0, 0, 0 |

## Relaying

`build/relay_viewcast --tls-directory DIRECTORY --warmup-s 1 --duration-s 2 --fan-out N --variant remote`. Every run delivered all frames.

| Fan-out | Release | Gbit per CPU-second | Median latency, ms |
| --- | --- | --- | --- |
| 1 | 0.4.0 | 3.95, 5.41, 5.85 | 3.0, 3.1, 2.2 |
| 1 | 0.5.0 | 3.63, 4.67, 3.60 | 0.6, 0.6, 0.6 |
| 4 | 0.4.0 | 7.12, 8.73, 7.82 | 3.2, 3.0, 2.9 |
| 4 | 0.5.0 | 8.58, 9.45, 6.22 | 1.8, 1.5, 2.3 |

At fan-out 1 the relay is busy for about 30% of the time. Since 6e01e17f, such a loop wakes four times as often, [for latency](added-latency.md). That fits both
columns, but the commit was not measured alone here. At fan-out 4 the ranges overlap.

Five more alternating pairs ran on 8 cores of a Xeon virtual machine whose other cores were in use. 0.5.0 was lower in all ten, by 3 to 25% at fan-out 1 and by up to 10% at 4:

| Fan-out | 0.4.0 | 0.5.0 | Median latency of 0.4.0 and 0.5.0, ms |
| --- | --- | --- | --- |
| 1 | 6.27, 5.99, 6.18, 6.46, 7.15 | 4.73, 4.72, 5.85, 6.29, 6.69 | 1.9, 0.5 |
| 4 | 10.41, 11.06, 10.73, 11.07, 10.69 | 9.94, 9.96, 10.59, 11.02, 9.84 | 2.7, 1.8 |

## Simulated

`build/viewcast simulate`, with `view_quality` for the three seeds. The bound is that of `./run bound`.

| Scenario | 0.5.0 | 0.4.0 | Bound |
| --- | --- | --- | --- |
| `studio_day` | 0.595, 0.747, 0.790 | 0.589, 0.745, 0.784 | 0.879, 0.923, 0.965 |
| `studio_day`, policy `auction` | 0.575, 0.725, 0.762 | | |
| `studio_day`, policy `direct` | 0.519, 0.697, 0.684 | | |
| `studio_day`, policy `hub` | 0.302, 0.429, 0.435 | | |
| `studio_day_low_delay` | 0.702, 0.804, 0.846 | | 0.879, 0.923, 0.965 |
| `studio_day_scalable` | 0.767, 0.863, 0.893 | | 0.894, 0.933, 0.969 |
| `studio_day_ntp` | 0.536, 0.778, 0.803 | 0.551, 0.789, 0.819 | 0.879, 0.923, 0.965 |
| `hot_studio_day` | 0.811, 0.917, 0.867 | 0.791, 0.905, 0.838 | 0.948, 0.994, 0.936 |
| `hot_studio_day`, policy `auction` | 0.760, 0.899, 0.860 | | |
| `hot_studio_day`, policy `direct` | 0.424, 0.535, 0.498 | | |
| `hot_studio_day`, policy `hub` | 0.435, 0.725, 0.656 | | |
| `ample_day` | 0.984, 0.986, 0.985 | | 1.000, 1.000, 1.000 |
| `dancer_day` | 0.997, 0.998, 0.998 | | 1.000, 1.000, 1.000 |
| `ensemble_day` | 0.995, 0.996, 0.997 | | 1.000, 1.000, 1.000 |
| `preview_storm` | 0.774, 0.800, 0.789 | | 0.902, 0.923, 0.915 |
| `large_keyframes` | 0.747, 0.780, 0.772 | | 0.905, 0.928, 0.919 |
| `spin_storm` | 0.870, 0.895, 0.882 | | 0.905, 0.928, 0.919 |
| `gateway_crash` | 0.875, 0.907, 0.888 | | 0.906, 0.930, 0.916 |

Only `hub` had violations: `view_lost_in_crash` for two viewers on seed 1201 of `studio_day`, and for one on seed 1202.

`studio_day_ntp` is 0.011 to 0.015 lower than in 0.4.0 on every seed; the cause was not traced. On seed 1201, both releases leave a viewer blank for 10 s, and the
worst viewer has a quality of 0.016. In 0.5.0, 94% of that run's refusals are for `clock_error`.

## Not measured

`studio_day_low_delay` and `hot_studio_day` on real processes, `thin_uplinks`, Zenoh, and 64 sites on many machines.
