# What the fixes of 0.4.0 cost

Three alternating runs of e491e8a (0.3.0) and c07a8fb on an idle virtual machine with 32 cores. The scenarios ran on the
testbed at the full rate, one file each, without a violation. Each cell has the median, and the worst run in parentheses.

| | 0.3.0 | c07a8fb |
| --- | --- | --- |
| `studio_day`, `view_quality` | 0.634 (0.632) | 0.634 (0.631) |
| `studio_day`, `view_coverage` | 0.995 (0.994) | 0.995 (0.994) |
| `gateway_crash`, longest blank in ms | 407 (475) | 423 (474) |
| `relay_viewcast --variant remote`, Gbit per CPU-second, fan-out 1 | 5.0 (4.4) | 5.4 (5.2) |
| The same, fan-out 4 | 8.6 (8.0) | 10.6 (7.6) |

The ranges overlap in every row. The costs of single fixes are in their `bug-*` files.

## After the later fixes

The same method, without the relay benchmark.

| | 0.3.0 | d63669e |
| --- | --- | --- |
| `studio_day`, `view_quality` | 0.631 (0.631) | 0.637 (0.630) |
| `studio_day`, `view_coverage` | 0.996 (0.995) | 0.995 (0.995) |
| `gateway_crash`, longest blank in ms | 400 (494) | 467 (492) |
| CPU seconds of both runs, with the emulator and clients | 409 (421) | 431 (449) |

Only the ranges of the last row do not overlap.

## After the third series of fixes

The same method. The relay benchmark ran on cf23735.

| | 0.3.0 | 0adcbed |
| --- | --- | --- |
| `studio_day`, `view_quality` | 0.633 (0.632) | 0.635 (0.633) |
| `studio_day`, `view_coverage` | 0.9955 (0.9955) | 0.9946 (0.9946) |
| `studio_day`, longest blank in ms | 238 (263) | 299 (341) |
| `gateway_crash`, longest blank in ms | 398 (426) | 366 (518) |
| CPU seconds of both runs, with the emulator and clients | 394 (395) | 402 (409) |
| `relay_viewcast --variant remote`, Gbit per CPU-second, fan-out 1 | 4.2 (4.15) | 4.6 (4.1) |
| The same, fan-out 4 | 8.7 (7.4) | 7.8 (7.6) |

The ranges of `studio_day`'s coverage and longest blank do not overlap.

## After the fixes of playout, rival gateways and track limits

The same method, without the relay benchmark, on a virtual machine whose host was busy.

| | 0.3.0 | e975f78 |
| --- | --- | --- |
| `studio_day`, `view_quality` | 0.622 (0.619) | 0.631 (0.624) |
| `studio_day`, `view_coverage` | 0.992 (0.989) | 0.994 (0.993) |
| `studio_day`, longest blank in ms | 230 (311) | 262 (301) |
| `gateway_crash`, longest blank in ms | 389 (609) | 404 (426) |
| CPU seconds of both runs, with the emulator and clients | 443 (444) | 458 (462) |

Only the ranges of the last row do not overlap.

## The release

The same method, without the relay benchmark. No source file changed after this commit.

| | 0.3.0 | 97a34e1 |
| --- | --- | --- |
| `studio_day`, `view_quality` | 0.638 (0.638) | 0.635 (0.629) |
| `studio_day`, `view_coverage` | 0.9955 (0.9949) | 0.9946 (0.9941) |
| `studio_day`, longest blank in ms | 240 (246) | 304 (442) |
| `gateway_crash`, longest blank in ms | 416 (419) | 398 (431) |
| CPU seconds of both runs, with the emulator and clients | 399 (405) | 419 (428) |

The ranges of `studio_day`'s quality and longest blank, and those of the last row, do not overlap.
