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
| 63000172 | A viewer's own deadline was compared with a delay that coarse references had overstated | It subtracts the clock margin, as the Forest does |
| 63000348, 63001254 | A new viewer got the `path_too_long` of another viewer's shorter deadline | It is `no_frames` until the Forest has seen the new deadline |
| 63002561 | A restarted camera's random frame number counted as loss, which a busy uplink then explained | A jump of 65,536 frames is no loss |
| 63008274 | A sourceless neighbour set the clock margin of a distant site that had a reference, which stayed refused | The own reference limits that margin |
| 63002983 | A plan's status changed a layer limit and so the tick period, which discarded the plan. The next plan changed it back, and the viewer's polls never ended | A pending plan survives a change of the tick period |
| 64000106 | A resumed gateway read a dead process's queued Finish, and took its uptime as fresh. It then refused that process's successor as replaced | A process started no later than its Hello arrived |
| 64003077 | The session's offset was at the upper limit of its proved interval, so the margin was 0 and the delay 26 ms too high | A stated delay subtracts the larger side of the interval |
| 770771 | While the direct link reconnected, a detour's delay was stated as the path's | It is `no_frames` while the source is heard but has no link. The Forest states the least delay of 2 s if that is too long already |
| 64004409 | A new gateway judged a track by the first viewer's shorter deadline for more than one poll | The cause waits for 100 ms after the view request |
| 64003934 | `clock_error` expired because the gateway sends no frame that lacks its key frame | It stands while the gateway has the frames. The schedule still fails `view_change.recovery` |
| 157 | A full relay's queue changed the route's delay, so the route never counted as settled, and unanswered requests stated `no_frames` | The same two hops stay settled, and the last hop's quote explains the silence |
| 63000170 | A sender overestimated its link, granted the track and delivered nothing | A capacity cause stands for 4 s unless a frame arrives |
| 47008237 | A relay's `uplink_full` stood for 2 s after the source was cut off | No capacity cause is stated between 1.3 s and 2.8 s after the source's last packet |
| 93008463 | A cached frame that was 16 ms old gave the first sample of the publish delay | A first frame counts as cached from 8 ms above the camera's own figure |

In five classes the statement was true and the checker was wrong: a faster camera is between captures in a slower one's
instant (52007359), one-way route changes widen a reference (52005415), a site that is down observes nothing (60003719), a
second publisher ends a camera's outage (62000804), and an unranked stream's silence is no fault (63009755).

## A second review of the loosened rules

A non-author judged each rule. The verdicts are model-labelled. In all six, the statement that the rule had to accept is
true. Four rules accepted more than that, and are now narrower. `CauseOracleTest` has a case that each rule refutes.

| Rule | Verdict | Change |
| --- | --- | --- |
| A `clock_error` of 0 beyond two sessions, or after an outage | Too wide: any outage excused it between two sites with references | Only the start, or a gateway fault at one of the two sites, does |
| `between_captures` if another camera's interval differs by 1/16 | Too wide: a slower camera that nobody ranks makes no instant | The viewer's site must have requested a slower camera |
| References are uncertain after two one-way link changes | Too wide: changes of loss or rate counted, on any link | Only changes of delay count, on a link of one of the two sites |
| `site_down` is not demanded while the viewer's site may be down | Too wide: two faults of one gateway counted as two gateways | Each named gateway counts once |
| A camera is not down while a duplicate publishes | Sound: it ends with the duplicate | None |
| `no_frames` counts from the stream's return to the ranking | Sound: a view that repeats the stream does not restart the count | None |

`UnprovableRecoveryTest` covers both guards of `RecoveryCheck::is_unprovable`. The air check now ignores an `off` that a
silent source lacks only if the schedule permits the limit of `docs/privacy.md`. A pause of a publisher must span a
gateway's start and the `off`, and all other publishers must fail afterwards. A cut at a gateway of the studio over that
span also qualifies, whichever peers it affects, so that part is still wider than the limit.

## Measurements

| First of 10,000 seeds | Fixes | Safety | False reasons | Liveness |
| --- | --- | --- | --- | --- |
| 52000000 | None, and a weaker oracle | 1 | 22 | 23 |
| 63000000 | The table's first ten rows | 1 | 8 | 26 |
| 64000000 | The rows before 63002983 | 0 | 4 | 28 |

With every row and the narrower rules, 3,000 schedules from seed 65000000 had no safety violation, 1 false reason and 7
liveness failures.

[stale-evidence.md](stale-evidence.md) traces the false reasons of the next search.

## What failed

- Stating a full link for a failed grant in a small space did not repair 63000170, whose sender still estimated 24 Mbps.
- Evicting the frame store more often did not bound the queue, because the send queue held the frames.
- Dropping a transfer only from its path's current queue crashed when a viewer had moved between the LAN and the uplink.
- Asking only the route's relay for a bound missed a detour in the opposite direction (seed 65). Asking every nearer site
  was not built: with 100 sites it would add 2.5 kB to each report.
- Giving viewers the relayed bound while the Forest kept the direct margin refused provable streams (seed 257).

## Open

- In 6 of 120 runs of `ShortQueueTrackTest` (seeds 1 to 60), the uplink drops over 1,000 packets instead of at most 90. That
  happens with references (2) and without (4), so its cause is not the clocks.
- With `sync_scope = site` and an error above 33 ms, an inter-coded lower rank that has dropped out cannot enter again. That
  was four of ten traced failures of `liveness.quality`.
