# Real machines against the simulator at 64 sites

## Problem

`festival_day` at `rate_scale` 0.1 scored 0.505 and 0.511 on 65 machines, where 0.2.0 scored 0.562 and the simulator 0.656.
The first guess was the capacity estimator, because of 30,000 `uplink_full` refusals. It was wrong. The histories showed that a
third of them named one site, the most popular source. Its gateway used 0.78 cores, and its uplink was only 65% used.

## The model

The simulator's processes took no time. `HostModel` gives a gateway's turn the phases of the real event loop: the turn limit, a
wakeup delay, and a duration, after which its datagrams leave. With `--cpu-time-factor`, the duration is the CPU time that
the turn really used.

The second from 5 to 6 s of that scenario, one run each:

| model | `view_quality` | the popular source's uplink utilization |
| --- | --- | --- |
| no host model | 0.751 | 1.00 |
| wakeup delay 0.3 ms, turn 0.1 ms, delivery delay 0.5 ms | 0.728 | not recorded |
| that, and 1.5 times the CPU time | 0.425 | 0.29 |

So scheduling jitter costs little. Long turns cost the rest: the pacer keeps only a few milliseconds in the uplink's queue, so the
uplink idles during any longer turn, while admission still fills it.
