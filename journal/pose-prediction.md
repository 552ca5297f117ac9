# Prefetch from pose prediction

A pose viewer extrapolates its pose by 150 and 300 ms, ranks those poses, adds the two cameras just below its ranking at a
low weight, and sends the result as predicted streams. The site fetches them below every real request.

Simulator, `rehearsal`, generator seeds 1 to 3:

| variant | `view_quality` | `switch_ms` p50 / p99 |
| --- | --- | --- |
| Prediction | 0.874 (0.871 to 0.876) | 46 / 418 |
| With a third horizon of 500 ms | 0.876 (0.873 to 0.879) | 47 / 412 |
| No prediction | 0.877 (0.871 to 0.882) | 44 / 406 |

On `rehearsal` it gains nothing, since uplinks are 96 to 99% full and a prefetch is never granted.

With the same poses on 2,000 Mbps uplinks and 1,000 Mbps links it does what it is for:

| variant | `view_quality` | `switch_ms` p99 | `blank_ms` max |
| --- | --- | --- | --- |
| Prediction | 0.9988 to 0.9996 | 158 to 191 | 293 to 302 |
| No prediction | 0.9962 to 0.9979 | 213 to 231 | 371 to 387 |

It stays on: it helps where capacity is spare, and its cost elsewhere is within the noise. Viewers that rank by list
predict nothing, since the library knows no motion for them.
