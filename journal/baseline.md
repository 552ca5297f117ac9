# The baseline

Tag `baseline`, commit `5567354e9004ebde5ecdeee125587c920e891f37`: the first on which the seven reference scenarios ran on real
processes, at their stated rates, without a violation from either checker. The two agreed on `view_quality` to four
decimals. Each row is one run of `viewcast testbed` on 10 cores of a 32-core AMD EPYC virtual machine whose other cores
were busy. The scenarios are those that came with the specification, not the project's own in `scenarios/`.

| scenario | `view_quality` | bound | worst site | `switch_ms` p50, p99 | `blank_ms` max | excess latency p50 | refusals | flips per minute | busiest gateway, cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `smoke` | 0.9830 | 1.000 | 0.966 | 211, 211 | 237 | 36 | 0 | 0 | 0.06 |
| `ample` | 0.9948 | 1.000 | 0.992 | 127, 269 | 368 | 20 | 0 | 0 | 0.20 |
| `rehearsal` | 0.8486 | 0.926 | 0.827 | 49, 474 | 515 | 167 | 2374 | 134 | 0.24 |
| `hot_studio` | 0.9996 | 1.000 | 0.999 |  | 194 | 142 | 11 | 1 | 0.18 |
| `spin_storm` | 0.8666 | 0.920 | 0.843 | 146, 455 | 622 | 157 | 773 | 53 | 0.21 |
| `straggler` | 0.8582 | 0.886 | 0.833 |  | 216 | 148 | 120 | 11 | 0.20 |
| `gateway_crash` | 0.8672 | 0.912 | 0.840 | 210, 967 | 517 | 155 | 487 | 32 | 0.20 |

The best possible direct mesh and hub reach 0.303 and 0.520 on `hot_studio`, and 0.711 and 0.479 on `spin_storm`.

The attempt before this one failed on `gateway_crash`, with 0.807 and 8 false `unsynchronized` refusals, which the
rewritten clock estimator removed (independent-checker.md).
