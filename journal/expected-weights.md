# Bidding what a moving viewer will need

## Problem

On `rehearsal` 2.8 points were refused while a copy of lower value was sent, and 1.7 were lost to joins. A frame scores
by the ranking at its delivery, 150 to 450 ms after the bid that won it, but sites bid the present ranking. Prefetch at
a priority below every real request gained nothing, because under overload no capacity is spare.

## Options

A pose viewer extrapolates its motion and ranks the future poses. The site bids a blend of present and future weights.
Simulator, full rate, 27 s; `rehearsal` is the mean of five seeds, the other two are one run each on the recorded
dance clips and viewer traces.

| Weights | `rehearsal` | `dance_clips` | `viewer_traces` |
| --- | --- | --- | --- |
| The present ranking | 0.871 | 0.861 | 0.902 |
| 70% at 150 ms | 0.877 | | |
| 50% at 300 ms | 0.878 | | |
| 85% at 300 ms | 0.878 | | |
| 80% spread over 150, 300 and 450 ms | 0.880 | 0.899 | 0.902 |
| The same, but only for streams ranked now | 0.875 | 0.885 | 0.903 |

## Choice

The mean over the present and the three horizons, for every stream. This departs from "prefetch with spare capacity
only": a stream that is expected at rank 1 in 300 ms may displace another viewer's rank 6. The last row keeps that rule,
and gets half of the gain with more refused views (4.7% against 1.9% on `rehearsal`, 11% against 3% on the dance clips).

On the traces of real viewers, who move slowly and erratically, quality is unchanged, `switch_ms` p99 falls from 326 to
208 ms, and status flips rise from 63 to 93 per viewer-minute.
