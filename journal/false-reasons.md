# False reasons in the fault search

## The problem

After the redesigns of clocks and reasons, 10,000 schedules from seed 52000000 had 22 false reasons and one unbounded queue,
and four of CI's 500 seeds failed. Each class below has a schedule in `tests/lab/fault_search/regressions` or a unit test.

| Seeds | Cause | Change |
| --- | --- | --- |
| 61 and ten more | No bound exists for a site that is three sessions away. The status stated the internal limit of 60 s as a measurement | The error is 0, which the API already defines as unknown. The oracle refutes it wherever references or one relay give a bound |
| 52001897, 60001839 | A relay that was cut off still offers its route, and the catalog of a dead site still says that its camera runs | For 1.5 s after `site_down`, a capacity cause needs a packet from the source |
| 52001271 | A rejoining stream stated `uplink_full` although its deadline could not be proved | Every lack of bandwidth is tested against the clock margin |
| 52001251 | The clock margin left a route 16 ms for its transfers, and no cause covered that | It is `clock_error` |
| 52002431 | A full downlink's queue counted as the route's delay | Only the least delay of 2 s proves `path_too_long` for a viewer's own deadline |
| 52006168 | `between_captures` did not expire while its stream left the view | Transient causes expire too |
| 52009616 | A resumed gateway queued 2 s of frames, each at its arrival time, before the send queue was examined | A sender drops an expired transfer when it adds the next |
| 282 | A stream that the viewer could not show beside its top rank displaced another viewer's top rank | Such a stream bids like the last rank |
| 324 | The previous view's instants made the new view's first key frame unprovable | The previous view pauses while that key frame is awaited |
| 120, 65 | Only the direct session proved a clock, with 55 ms of error where a relay gave 30 ms | A gateway asks a relay for its bound if the route leads through it, or the direct round trip has doubled |

In four classes the statement was true and the checker was wrong: a faster camera is between captures in a slower one's
instant (52007359), one-way route changes widen a reference (52005415), a site that is down observes nothing (60003719), and a
second publisher ends a camera's outage (62000804).

## What failed

- Evicting the frame store more often did not bound the queue, because the send queue held the frames.
- Dropping a transfer only from its path's current queue crashed when a viewer had moved between the LAN and the uplink.
- Asking only the route's relay for a bound missed a detour in the opposite direction (seed 65). Asking every nearer site
  was not built: with 100 sites it would add 2.5 kB to each report.
- Giving viewers the relayed bound while the Forest kept the direct margin refused provable streams (seed 257).

## Open

- A relay whose uplink is too thin for its control traffic answers no request, so its sites state `no_frames` instead of
  `uplink_full` (stored schedule 157).
- Without a time source, an offset that was acquired through a standing queue can overstate `path_too_long` (770771).
- With `sync_scope = site` and an error above 33 ms, an inter-coded lower rank that has dropped out cannot enter again. That
  was four of ten traced failures of `liveness.quality`.
