# Independent playout for each site

## Problem

A trial user saw her own studio after 71 ms and a near one after 91 ms. With a distant studio in the ranking, both took 232 ms,
because an instant waits for its last frame.

## Options

| Design | Verdict |
| --- | --- |
| One instant per period, with each site's newest frames | Not built: a near site would wait up to a period for the common release |
| One whole `Playout` for each site | Not built: no part could keep rank order, or answer a view, across sites |
| **One timeline for each site, below one gate and one view history** | Built. A default viewer has one timeline, and runs the same code |

Promise 2 needed a meaning for "holds". A stream of another site counts while it is granted, is in its site's last instant, and
its next frame is at most 200 ms overdue. The checker implements that rule separately.

Two new sites whose ranks interleave would each wait for the other. A stream whose frame is queued on another timeline is therefore
passed with the transient cause `frame_missing`. A tick that a joining higher rank holds back stays queued until its deadline, so
that its key frame is not lost.

The last hop batched a browser's frames until the most distant one had arrived. It now sends at once to such a viewer, which costs
up to one write for each frame instead of one for each instant. That cost was not measured with a large audience.

## Result

Real processes, median ms from capture, one run each on a busy machine. Cameras publish after 69 ms. The last three rows ran with
cameras that render a figure, which added about 20 ms.

| | Own | 20 ms away | 160 ms away | The default scope |
| --- | --- | --- | --- | --- |
| Native viewer at a gateway | 70 | 91 | 232 | 232 |
| The same, with rendering cameras | 91 | 117 | 257 | 257 |
| Native viewer at an edge 1 ms away | 94 | 119 | 259 | |
| The npm package in Chromium, at a gateway | 98 | 119 | 254 | 264 |

Simulated with every viewer in this scope, generator seed 21, 30 s at a tenth of the rate. No run had a violation.

| Default; independent | `view_quality` | Median latency of an instant, ms |
| --- | --- | --- |
| `studio_day` | 0.569; 0.571 | 245; 213 |
| `studio_day_scalable` | 0.706; 0.706 | 270; 252 |
| `gateway_crash` | 0.893; 0.893 | 212; 175 |
| `interframe` | 0.823; 0.834 | 217; 182 |

The auction still prices latency only beyond the view's farthest stream, so on full uplinks a near site's frames may take a detour.
