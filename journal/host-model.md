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

## What made turns long

Thread CPU time by section of `Gateway::advance`, on a loaded machine, at 64 sites.

| section | before | change | after |
| --- | --- | --- | --- |
| Key frame forecast | up to 22 ms, repeated for each candidate and each new waiter | Equal jobs are merged, a candidate changes only its own links, and decisions share a forecast | up to 5.4 ms. The run above: 0.425 to 0.567 |
| The same | up to 5.9 ms | At most 1,000 jobs or 3 frames, and an interval that grows with the copies | up to 2.4 ms |
| Forest update | 0.7 ms, 170 times a second: a third of the gateway's time | In a large space the interval grows with the nodes and requests | Half as many. Without CPU time, 0.776 to 0.774 |
| Capacity fit | up to 36 ms | Paths are fitted in groups (capacity-estimation.md) | |

The second and third rows were measured only together, with the fit's time left out: from 2 to 5 s, 0.560 at a CPU time factor of 1.5 before, and
0.745 at a factor of 1.2 after. The factor changed because 1.5 gave the median gateway 0.6 cores, where the real one used 0.46.

A gateway that falls behind stays behind. Once a turn takes 20 ms, every periodic job is due in every turn.

The rest of the profile is flat: kernel 18%, `malloc` and `free` 10%, DEFLATE 5%, and no function of ours above 2%.

## The remaining gap

32 sites on 32 machines of 4 cores, after those changes, one run each. The machines were about half idle. The hypervisor took 1% of the
median machine's time, and up to 27%.

| | `view_quality` |
| --- | --- |
| simulator | 0.670 |
| real | 0.602 |
| real, without the extension of the turn interval (cpu-per-wakeup.md) | 0.623 |

Late wakeups had been taken for a shortage of CPU time, but here the hypervisor caused them. The extension now also needs busy cores. It was not
measured again on the festival on one machine, which leaves 19 to 28% idle and so should keep all of it.

The same scenario in the simulator, from 3 to 10 s:

| model | `view_quality` |
| --- | --- |
| none | 0.732 |
| the turn limit of 2 ms | 0.724 |
| that, 1 ms more delay on every link, and a delivery delay of 1.5 ms | 0.711 |

The last row stands for an error of the testbed: a packet waited for its link's delay and then crossed the real network, so the comparison was not like for like.
It now leaves at once with its arrival time in a 4-byte trailer, and the receiving machine holds it. The cost is that a packet within 4 bytes of
the MTU is fragmented: 31% of them in `smoke` at full rate. A link whose delay the real network also applies now has the larger of the two, not their sum.

## What did not help enough

Simulated at 64 sites with a CPU time factor of 1.1, one run each.

| | `festival_day`, 2 to 5 s | `flash_crowd`, 5 to 14 s |
| --- | --- | --- |
| no host model | 0.756 | 0.545 |
| host model | 0.724 | 0.512 |
| a turn interval of 1 ms, which takes 24 to 39% more CPU time | 0.725 | 0.524 |
| forest updates, replicas and key frame forecasts take no time | 0.736 | not run |

So even a second thread for that control work would return only about one point. Neither change was made.

## Result

b861205 on 65 virtual machines of 4 cores at `rate_scale` 0.1, one run each. A source's machine and a relay's lost power. Neither checker found a violation,
and the only takeover was the intended one.

| | real, before | real | simulator, same faults | gap in points; at most 3 is required |
| --- | --- | --- | --- | --- |
| `festival_day` | 0.505, 0.511; 0.2.0 has 0.562 | 0.603 | 0.661 | 5.7 |
| `flash_crowd` | 0.532 | 0.544 | 0.586 | 4.2 |

Both miss. The model above explains about 3 points, as delay at each hop against a deadline that the trees use up. The rest is probably the hypervisor: it took
10 to 27% of the time of 12 machines, including those of four much-watched sources. In `festival_day` those 12 sites lost 8.9 points, and the 35 with under 2% lost 4.8.
Admission and the choice of relays know nothing of a host that stalls; letting them is the next thing to try.

### 256 sites failed

4,000 viewers and three layers at `rate_scale` 0.05 ran on 97 machines with 484 cores, at two to four sites each. That was too few, as multi-machine-testbed.md had
found before; the guess that half the rate needs half the cores was wrong. The median machine was over 90% busy, and its emulator was 76 ms late at the 99th percentile.

`view_quality` was 0.04, with 1,603 takeovers. `check_history.py` counted 238 views lost in the crash and 12 unsupported refusals. Our checker counted 849 missed recoveries, 161
false reasons or causes, and one claimed spread that was 0.01 ms too small. No frame was late. Control traffic rose under the overload, and the space did not recover within the run.

### A gateway's cost

The busier gateway of the median site, and in parentheses the largest, on real machines.

| sites | run | cores | MB | control, Mbps |
| --- | --- | --- | --- | --- |
| 8 | `festival_day` cut to 8 sites, at 0.05, before a source's plan was bounded | 0.30 (0.33) | 31 (32) | 0.35 (0.40) |
| 64 | `festival_day` | 0.41 (0.59) | 39 (45) | 1.23 (2.08) |
| 64 | `flash_crowd` | 0.22 (0.49) | 30 (45) | 0.56 (0.88) |
| 256 | the overloaded run | 0.45 (0.78) | 49 (63) | 3.01 (8.15) |
