# When to release an instant

## Problem

Only the first instant of a tick scores, and instants must rise in capture time. Releasing early loses every frame of
that tick that is still on its way. Releasing late costs latency, and at a view change it costs score too: an instant is
scored against the ranking at delivery, so every tick still held when the view changes is judged by the new view.

## Options

Simulator, full rate, mean `view_quality` of generator seeds 1 to 3. Runs of one variant differ by about 0.003.

| rule | `spin_storm` | `rehearsal` | `switch_ms` p50 / p99 on `spin_storm` |
| --- | --- | --- | --- |
| **Release when complete; await joining streams too** | 0.881 | 0.874 | 159 / 453 |
| Release when complete; do not await a stream until its first frame has come | 0.837 | 0.857 | 564 / 1054 |
| Always release at the deadline (a fixed jitter buffer) | 0.878 | not run | 150 / 502 |

The second rule runs ahead on near streams, so a joining far stream's frames all land behind the playout position. The
fixed buffer scores nearly as well, but holds every instant to 287 ms; the chosen rule has a median latency of 100 ms on
`ample`.

Awaiting joining streams costs switch time: on `spin_storm` the top stream's first frame arrives after 107 ms (p50), and
its first instant leaves after 162 ms. We kept that, because it buys the lower ranks of the first ticks.

The stall limit of 170 ms follows from two numbers. A stream that starts to trail by 150 ms must still be awaited, and
a lost frame may use the absence allowance only within 250 ms of the previous one (67 + 170).

## Where the frames go that arrive in time

Points of 100, from a trace of every frame at every viewer, seed 1.

| cause | `rehearsal` | `spin_storm` | `straggler` | `bad_links` | `spin_storm`, real processes |
| --- | --- | --- | --- | --- | --- |
| held behind a higher rank that is joining | 0.04 | 0.29 | 0 | 0 | 0.29 |
| first frames after a refusal, whose ticks were not held | 0.25 | 0.12 | 0.02 | 0.03 | 0.08 |
| arrived within the wake-up margin | 0.05 | 0.03 | 0 | 0.01 | 0.04 |
| the application woke after the deadline | 0 | 0 | 0 | 0 | 0.10 |

The first row is the price of promise 2: a joining stream may not be refused. The second could be won only by holding
every instant to the deadline while any stream is refused. A further 0.3 to 0.4 points are cached frames of ticks that
were released before the view changed; those ticks already scored under the old view, so nothing is lost.

An instant is held for 2 to 7 ms on average after its last frame, and 86 to 97% are not held at all. The excess latency
of 120 to 155 ms under overload is therefore queueing and relaying, not playout.

## Wake-up margin

A fixed margin is wrong for someone: the simulator needs none, a process a few milliseconds, a render loop a frame. The
margin follows the measured delay of polls. In a run on an overloaded machine, most frames arrived at an age of 283 to
288 ms, and a margin of about 7 ms cost 4.4 points against 0.65 for late wake-ups, often dropping ranks 1 and 2 to save
ranks 3 and 6. Since then an instant that awaits more weight than it holds uses the median delay. That run could not be
repeated, so the gain of this change is not measured.

## What failed

- Planning afresh after each status event. In 1 of several thousand random runs a grant changed the plan into one that
  refused the same stream, without end. The plan is now kept while its statuses are reported. The random-input test
  found it; no scenario did.
- A tick defined as the oldest frame plus 5/8 of a period. With free-running cameras it cycled through three groupings,
  at 1.5 instants a period and 15 status flips a second. Ticks now last one period, centred on the last instant.
- Expecting that views refused at 478 ms were mostly playout's fault. Releasing an overdue instant at the timer fixes a
  few. In the 14 that remained in three runs of `spin_storm`, a stream was still joining or waiting for bandwidth.
- Status damping was considered and not built. Most flips mirror real grants and preemptions; about a fifth follow
  a lost frame past the allowance, and holding those streams refused would trade frames for fewer flips.

## The margin of the view timer

The timer first ran 478 ms, which allows for one wake-up that is 20 ms late. One of 21 real `gateway_crash` runs, on an
8-core machine where other viewers recorded stalls, had a view that was not answered within 500 ms. Its history was not
kept, so the cause is inferred: the timer is unconditional, and a process can be delayed just under 20 ms in its turn and
again in its wake-up without recording a stall. The timer now runs 458 ms. That refuses a few more views that were about
to complete.

## The last 30 ms

On `studio_day`, 1.1 points were chains that playout broke although their frames were in time, and each break also costs a key frame.
Simulator, mean of generator seeds 1 and 11 to 17; runs of one variant differ by about 0.003.

| Change | `view_quality` | Coverage | Chains broken by playout, points |
| --- | --- | --- | --- |
| Before | 0.630 | 0.9926 | 0.98 |
| A: no 4 ms margin while a layer is arriving | 0.638 | 0.9925 | 0.63 |
| B: frames expire singly, and an earlier rig yields to an arriving layer that is worth more | 0.637 | 0.9915 | 0.59 |
| A, B and a stall limit of 330 ms for such a layer | 0.644 | 0.9917 | 0.57 |
| Those, and a tick split into two instants where the absence allowance permits | 0.644 | 0.9908 | 0.61 |
| **Those three, and the next frame of a granted chain counts as arriving** | 0.653 | 0.9908 | 0.17 |

Median latency went from 262.3 to 261.4 ms. I had guessed that late key frames broke the chains. A trace showed small dependent
frames instead, of which no packet had arrived at the earlier rig's deadline. Splitting would keep both rigs, but half of the
ticks that needed it had no allowance left. Of the 4.8 ms of clock error that remain, 4 ms are the two references'.

Awaiting an intra-coded layer that does not flow yet gains 0.3 points on `studio_day_scalable`, and costs 2 ms of median latency there.

On the testbed (8 cores, seeds 11 and 12, three alternating pairs each), 3 ms more margin gave a quality of 0.627 against 0.638, and the
same coverage of 0.968. So the smaller margin does not cost coverage there.
