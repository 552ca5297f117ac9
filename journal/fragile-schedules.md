# Stored schedules that pass only by their trace

## Problem

Any change of timing or of a message's size flips some stored schedules, because many pass only by chance. That blocked changes
for speed. A flip may be fixed only in the system.

## Method

A local patch added 0 to 12 bytes to the small packets of a simulation's first second, in a different pattern for each run. On
a2331990, five patterns flipped 3, 3, 8, 6 and 8 of the 213 stored schedules. Of seeds 1 to 500, one failed in three patterns. The
flips are not spread evenly, so each fragile schedule was traced, and each fix was judged by its failures in 10 to 16 patterns.

| Schedules | Defect | Failed before | After |
| --- | --- | --- | --- |
| 91002971, 91003859, 93000665, 93002185 | [A Wi-Fi viewer is charged to the uplink](bugs/bug-wifi-viewer-is-charged-to-the-uplink.md) | 7 of 20 | 0 of 16 |
| 91009206 | [Futile key frames](bugs/bug-futile-key-frames-break-other-chains.md) | 4 of 5 | 2 of 16 |
| 91003996 | [Slow key frames are called unreachable](bugs/bug-slow-key-frames-are-called-unreachable.md) | 3 of 5 | 3 of 16 |
| 93001467 | [A collapsed link is called lossy](bugs/bug-collapsed-link-is-called-lossy.md) | 5 of 12 | 0 of 12 |
| 91006214, 93005886 | [A late detour looks timely](bugs/bug-late-detour-looks-timely.md) | 8 of 24 | 0 of 24 |
| `policed_uplink_recovers` | [An empty policer is never measured](bugs/bug-empty-policer-is-never-measured.md) | 5 of 12 | 0 of 12 |
| `bandwidth_beside_frames_that_arrive` | [Transits seem faster than holders](bugs/bug-transits-seem-faster-than-holders.md) | 4 of 10 | 0 of 6 |
| 43048 | [A brief dip evicts a copy](bugs/bug-brief-dip-evicts-a-copy-for-good.md) | 1 of 12 | 0 of 12 |
| 47004764 | [A relay that no longer waits](bugs/bug-copy-moves-below-relay-that-no-longer-waits.md) | 6 of 12 | 3 of 12 |

Each row was measured right after its own fix. A [slow mean of a track's rate](bugs/bug-moderate-rate-step-is-followed-slowly.md) was
found on the way, and its fix changed no row.

## Cost

Simulated at a fifth of the rate on seeds 101 to 103, with and without the last six rows' fixes and that of the mean:

| Scenario | `view_quality` without | With | Layer drops a minute without | With |
| --- | --- | --- | --- | --- |
| `studio_day` | 0.706, 0.702, 0.698 | 0.703, 0.701, 0.703 | 22, 22, 22 | 22, 21, 21 |
| `full_downlinks` | 0.884, 0.888, 0.887 | 0.879, 0.892, 0.886 | 28, 30, 29 | 32, 28, 30 |
| `dancer_day` | 0.992, 0.992, 0.992 | 0.992, 0.992, 0.991 | 30, 32, 38 | 36, 33, 43 |

`dancer_day` has more drops on all three seeds. Without the fix of the mean it has 31, 38 and 39, so three seeds neither name a cause
nor rule out noise.

## What still flips

| Test | Failed | Why |
| --- | --- | --- |
| 91003339 | 4 of 16 | After a takeover, the key frames of three cameras overload an uplink of 2.2 Mbps, and viewers of whole frames stay at `keyframe` for over 1 s |
| 93009282 | 3 of 12 | Three copies need 101% of an uplink |
| 47004764, 91003996, 91009206 | See above | Frames miss their deadline by a few milliseconds, with or without the fault |
| `thin_relay_answers_no_request` | 1 of 6 | A false `site_down`. A relay of 1 Mbps takes its own queue for other traffic, raises its estimate, and its heartbeats to a site stop |
| `thin_relay_queue_within_the_clock_margin` | 1 of 6 | A false `no_frames`. The relay's queue lengthens the route into the 8 ms in which no capacity is named as the cause |
| `RandomForest` | Up to 3 of 200 | A move for speed is drawn with a probability of at least 8% in each 100 ms, so a few come seconds late |

Six expected failures pass now, and are regressions: 661, 875, 81021382, 90007478, 96003185 and 96003694. Their causes are not traced.
753 and 47009446 pass in about a third of the patterns, and remain expected failures.

## New seeds

The fixes did not lower the failures of new schedules measurably: 9 of the 3,000 seeds from 300001 failed on a2331990, and 8 afterwards.
Six are the same. On 12 more seeds of each of the other two schedules, both versions fail about equally:

| Schedule | Violation | a2331990 | Now |
| --- | --- | --- | --- |
| Seed 301391 | After a link's two delays swap, streams are refused as `unsynchronized` without a cause | 2 | 3 |
| `invariant.useless_layer_301528` | A site receives a layer without the one below | 7 | 6 |

The second is an expected failure. The first breaks a safety rule, which no stored schedule may, so its test is the case
`swapped_delays_are_called_unsynchronized`. The refusal states `clock_error` with 59 ms, which the checker rejects because no clock of the scenario has a fault. The
gateway cannot know that: [a swap has the packet times of a shared pause](bugs/bug-route-changes-that-match-clock-faults.md), after which that refusal is true. No fix was tried.
