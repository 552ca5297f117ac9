# Showing faults that come and go

**Problem.** A camera or a studio that dropped out for 2.5 s in every 4 or 5 gave "No faults" and a graph at 1.00. A problem had to last 3 s
without a gap, and the graph took one reading in 10 s. Remote sites report every 4 s, so a fault of that period can also miss every report.

| decision | options | choice |
| --- | --- | --- |
| Seeing between reports | Ask more often; jitter the requests; measure at the source | The source. Its process already reads the status twice a second. Outage durations are counters, so no schedule misses one, and quality is a mean over 5 s |
| When a short fault counts | A shorter delay; a share of time; a count | The third appearance. A shorter delay reports takeovers, and a share that ignores view changes also ignores 2.5 s in every 30 |
| A camera's gaps | Expected against counted frames; samples without a frame | The samples. The measured period absorbs the gaps, so it cannot give the expected count |
| Which end is cut off | The links' timeouts; the silence of all sites | Silence for 1.3 s, if a link was in use. Busy links fail after 0.5 s and idle ones after 3.2 s, which blamed the busiest healthy sites first |
| Overload | Infer it from losses; measure the thread | Its CPU share, and the median delay of its timer. Starved gateways took 4% of a core and ran 30 to 72 ms late; healthy ones ran at most 1.7 ms late |
| Order | By age; by viewers; by lost share of the views | The share, summed over viewers, so that rank 1 outweighs rank 6 |
| Silent addresses | A notice each; none; only unexplained ones | Unexplained ones. A site that needs a relay therefore gets no notice of a wrong address; its log and `viewcast doctor` name it |

Two rules keep a low quality from standing beside "No faults". Every refusal belongs to a problem, `stream_missing` if its cause is unknown.
And a viewer's quality is compared with the layers that it requests and is granted, where a joining stream counts as granted. The earlier
bound assumed a utility of 0.1 for any layered stream, and ignored joining ones.

**Results.** In the simulator with reports every 4 s, the pausing camera is named 9 s after its first pause, and the studio after 19 s (7 s on the
testbed with the dashboard open). 20% loss is named after 5 s, and clears 4 s after its end. On the testbed, a studio that is cut off says so
after 5 s and names no other site.

**The size that fits.** Each byte less saves at least its time on the bottleneck, so the key frame's size less the excess delay at that
capacity is a lower bound. For 400 kB at 20 Mbps and 180 ms it gave 191 kB, which was delivered; 239 kB was not.

**What failed.**

- Every viewer raised a warning at its start: 33 in `ample_day`. Its first join filled a window that was still short. Waiting for a full window
  left 0 there, and 5 in `studio_day`, for viewers that lost 35 to 40% of what was granted.
- A viewer's report that was older than its camera's raised `stream_missing` at three healthy sites. A stopped camera now explains refusals for as
  long as a report can be old.
- An event showed its last description beside its highest cost. Both are now from the same moment.
- With 150 Mbps cameras on one core, `gateway_overloaded` was expected and `camera_slow` came. That was right: the scheduler favours the
  gateways, which sleep often, and starved the cameras.
