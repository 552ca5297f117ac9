# Where the time goes: a public show on many machines

The studios' own table is in [where-the-time-goes-studios.md](where-the-time-goes-studios.md).

## The question

Do 10,000 spectators of 3 Mbps with sound keep every promise through the power loss of an edge, with 8 studios, their 40 viewers
and real delays? [One machine of 32 cores](edge-failover.md) cannot carry the edges and the spectators together.

**Not in every process.** With the final code, no run had a late, damaged, unordered or unsynchronized frame, and the studios' viewers had
no violation. But every run had late answers, all in processes of spectators that were not run for 52 ms or longer at some time. The
library refuses a view 40 ms before the limit, so it cannot answer in time while its process is stalled. The runs do not show
that machines without such stalls would have no violation.

## The machines

They were virtual and uneven, and their network was a tunnel that used their cores. Under load, other tenants took 0 to 60% of a machine's
core time, and the share changed from minute to minute. A loop that only computes did not predict it. With `iperf3`, one machine
sent 1.4 to 2.5 Gbit/s over TCP, or 0.75 to 1.05 Gbit/s in datagrams of 1,400 bytes, whether it had 2 cores or 8. That forced the layout:

| Role | Machines | Place |
| --- | --- | --- |
| Studios of 10 cameras of 0.75 Mbps, each with 5 viewers of 6 streams | 8 | The cities of `scenarios/studio_day.json`, with its round trips of 40 to 360 ms |
| Relay sites | 2 | New York (the origin) and London |
| Feeders: edges that serve only edges | 8 | 2 each in New York, Los Angeles, London and Berlin |
| Edges, with 250 spectators each | 40 | 10 in each of these cities |
| Spectators, in 2 processes on each machine | 48 | 12 in each of these cities |

Almost all had 3 cores. The round trip inside a city was 20 ms, and a spectator's link led to an edge in its city. Without feeders,
the origin would have sent 16 copies of 60 Mbps, which is the tunnel's limit. chronyd kept the clocks within 0.6 ms (RMS). The MTU was 60,000 bytes,
so TCP's slow start cost less than on a real line. One lost edge had 2.5% of the audience, not the 20% of `plan`'s layout. The machines of runs
8 to 10, 12 and 13 were the 106 of 144 that had lost the least core time before. All runs together used 282 core-hours.

`bench/audience/run_machine.py` ran with `--spectator-count 10000 --camera-count 10 --sound --switch --window-s 30`, and
`summarize_machines.py` computed the figures. 7,000 spectators joined in 10 s, and 75% moved to Singapore within 1 s. Ten seconds later, one edge in New
York was cut off and lost power. Its failure was dated by the spectators' last instants from it.

## The table

This is run 10, the best of the three final runs. A machine has finished when its last spectator has. For frames, it counts with its median.

| | Join, to the first instant | One frame, from its capture | Switch, to the new studio's first instant | Recovery, between two instants |
| --- | --- | --- | --- | --- |
| Limit, ms | 80 | 100 | 110 | 340 |
| How it is counted | 4 round trips: TCP, TLS, upgrade, view | The delays on the median frame's path through origin, feeder and edge | Singapore is that much further than the median studio, and instants never go back | 320 ms of silence, and a round trip to a near standby |
| Count | 7,000 | 4.5 million instants | 7,525 | 254 |
| Half; 90%; 99%; the last, ms | 297; 396; 1,087; 3,318 | 140; 238; 460; 562 | 136; 182; 235; 341 | 413; 551; 736; 748 |
| Median to limit | 3.7 | 1.4 | 1.2 | 1.2 |
| Machines: half; 90%; the last, ms | 473; 1,757; 3,318 | 138; 176; 216 | 232; 299; 341 | 526; 672; 748 |
| Edges' core time: computing | 9% | 9% | 9% | 9% |
| Sending: system calls; tunnel and interrupts | 6%; 21% | 6%; 24% | 6%; 24% | 7%; 24% |
| On disk | 0% | 0% | 0% | 0% |
| Waiting for a core that another tenant had | 20% | 19% | 22% | 22% |
| Idle, waiting for frames | 44% | 42% | 39% | 38% |
| What a spectator waited for | Round trips, and then a frame captured after its start | Distance. The median exceeded it by 23 ms from New York and by 26 ms from Singapore | The distant studio's frames | The timeout. 79% had their standby in another city |
| On a slow machine: of all; of the last 10%; of the last 1% | 42%; 85%; 100% | | 40%; 48%; 80% | 52%; 96%; 100% |
| Why the last were last | A slower machine | Distance up to 90%: a third of the frames came from Singapore. Beyond that, probably stalls, since gaps clustered by feeder and machine. Single frames were not traced | A slower machine | A slower machine and a distant standby |

The shares are from `/proc/stat` and the processes' own counters, twice a second, over the burst, 10 steady seconds, and the 2 s after
each event. A wait is "on a slow machine" if its edge or its own machine lost over 25% of its core time, or if a process of spectators on that machine stalled for over 200 ms.
In the steady phase, the other roles' shares of computing, system calls, tunnel, stolen and idle time were 8, 6, 20, 12 and 55% for
feeders, 6, 4, 16, 4 and 71% for relays, 6, 4, 11, 4 and 75% for studios, and 15, 4, 24, 13 and 43% for spectators.

The edges sent 29 Gbit/s, where the tunnels allow 56 to 100. Their processes took 18 cores, which is 1.6 Gbit per CPU-second, against 4.1 on
loopback with 5,000 spectators on one edge. The tunnel took more core time than the edges did.

## All runs

| Run | Code and conditions | Frames | Join p95, ms | Recovery p99, ms | Everybody's longest gap, p99, ms | Late answers; starved streams; late recoveries |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Before the changes below. 32 edges of 2 cores. It started 4 s late | 91.4% | 551 | 1,333 | 11,687 | Not checked |
| 2 | The same, on time | 86.1% | 655 | 2,282 | 9,559 | 1,731; 2,171; 150 (221), and **1 instant out of order** |
| 3 | Sibling cost. 48 edges. It started 3 s late, which both checkers reported | 99.7% | 434 | 665 | 926 | 67; 47; 2 |
| 4 | Sibling cost. From here on 40 edges. One feeder lost 59% of its core time | 88.4% | 3,629 | 9,504 | 30,000 | 216; 283; 55 (390) |
| 5 | The machines of run 4, with a cost for queueing | 94.9% | 762 | 1,169 | 7,763 | 389; 442; 34 (36) |
| 6 | Those machines, before the changes. No edge happened to select that feeder | 98.8% | 507 | 552 | 2,449 | Not checked |
| 7 | Those machines, with the final code | 97.5% | 632 | 901 | 2,126 | 434; 476; 14 |
| **8** | Final. One machine of spectators, which stalled for 1.3 s, had 98% of the violations | 97.9% | 652 | 596 | 4,763 | 832; 1,558; 11 (49) |
| **9** | Final, with that machine replaced. All edges had gaps in the last 6 s, whose cause is not traced | 96.7% | 530 | 565 | 2,113 | 40; 7; 1 |
| **10** | Final | 98.7% | 465 | 736 | 2,252 | 31; 7; 0 |
| 11 | 20,000 spectators on 56 edges and 60 machines. The busiest of those was 1% idle | 91.0% | 900 | 1,211 | 5,831 | 3,539; 3,949, by the spectators' own check |
| 12 | 7,000 join in 1 s. A site of 5 edges and a feeder are cut off together | 99.3% | 530 | 1,107 | 1,128 | 46; 129 |
| 13 | 1% of the packets are lost inside each city. Two edges lose power | 98.6% | 830 | 903 | 2,092 | 32; 0 |

The last column is an independent checker's, with that of `viewcast check` in brackets where it differs. Ours also expects a recovery
of a viewer that had no instant just before the fault. Neither checks recovery after several faults. The studios' viewers had a quality of 0.997 to
0.998 in every checked run. During the switch, 97.8, 98.2 and 99.9% of the spectators of runs 8 to 10 had no gap of over 500 ms.

**The 12 late answers that our checker was said to miss.** `viewcast check`, unchanged, found exactly the independent checker's late answers in all ten
checked runs, 3,818 in all. The records of that earlier run are gone, so its discrepancy cannot be traced. The spectators' own check did miss all 1,731 of
run 2: it looked at its timeouts only after it had read the late answer. It now looks before.

## What the runs found

**A browser's instants could go back in time.** A browser's capture times are early by its delay to the edge, which no stated error covers. After a
move to a nearer edge, an old frame of a new stream therefore seemed provably later than the last instant. For a browser, the latest possible capture time
is now the frame's arrival, so that only the sources' own stamps order such frames. The cause was found by reading the code. A test reproduces it with two links.

**All edges of a city took the same parent, and kept it.** In run 2, four feeders had 6 to 8 children and three had none. A parent's offer now states
its other children, and each counts like 5 ms of a round trip. In run 3, every feeder had 6.

**An edge kept a parent that was too slow.** That was the worst cause. In run 4, 1,009 spectators got under 5% of their frames for 30 s while seven other
feeders worked, and the sibling cost even led edges to the slow one.

| Signal | Result |
| --- | --- |
| The packets' queueing delay (run 5) | Three edges stayed for the whole run. The slow process still answered promptly. Removed |
| Frames that complete after two thirds of the deadline (chosen) | In run 7 one edge of 40 was below that feeder at the end, and no spectator was blank. In run 10, three edges had 270 to 503 gaps in the 2 s up to their move, and at most 4 in any of the next three such periods |

The machines varied more between runs than the versions did: run 6, without either change, beat run 7. So the runs show that edges now
spread and leave a slow parent, but give no figure for the gain. If a whole city's feeders are slow, edges change between them every 5 to 10 s.

## What stands in the way

- **Stalled machines.** They make the tail of every phase. An edge needs 4 to 8 s to leave a slow parent, since it waits to be sure and
  spreads its move. Only a second feed would hide a stall, at twice the traffic.
- **A browser keeps an edge that is slow but not silent.** The longest gaps of runs 10 and 13, 7 and 16 s, began and ended at the same edge.
- **The origin is one process.** What delays it delays everybody.
- **The join takes 3.7 times its limit.** A viewer delivers only what was captured after its start, so that a restart never repeats an instant. A joining
  spectator thus waits for a frame's whole path, although the edge has frames cached. Removing that rule was not tried.
- **The standby is a random edge.** A near one would save 20 to 150 ms of a recovery, but would fail together with its site. In run 12, half of the
  1,314 spectators of the lost site resumed within 431 ms.
- **More than 20,000 spectators were not tried.** A space has at most 64 edges, and at 360 spectators each, some of these had only 4% of idle time.

## The question for 0.6.0

With one admission state, handshakes outside the frames' way, and browsers that leave a slow edge, do the 10,000 spectators get 99.5% of their frames
and no late answer? The stalls that cost frames above do not occur on one machine, and it cannot carry the edges and the spectators together. The
layout above is the smallest that the tunnels allow. Old and new code alternate on the same machines.

**In one run of three.** That run had 99.94% of the frames and no violation. In each of the other two, one machine of spectators was not run for 0.5 to 0.8 s at a
time, and had nearly all of the loss.

The old code is a2331990, since 2e04b4ef lacks `run_machine.py`, and the new code is a7e8610f. The 106 machines were not selected. The studios are in the cities
of today's `studio_day`, with round trips of 40 to 344 ms, the spectators in New York, San Francisco, London and Stockholm, and the switch is to Bangkok. The failed
edge was killed behind a filter that dropped its packets. The runs and their checks used 73 core-hours. The last column is that of `viewcast check`.

| Run | Frames | Join p50; p95, ms | Recovery p99, ms | Everybody's longest gap: p99; max, ms | Late answers; starved streams; late recoveries |
| --- | --- | --- | --- | --- | --- |
| Old 1 | 98.49% | 316; 427 | 522 | 1,004; 2,268 | 96; 12; 1 |
| New 1 | 99.06% | 248; 374 | 1,326 | 1,982; 19,494 | 192; 543; 4, and one refusal without a cause |
| Old 2 | 99.41% | 317; 498 | 1,018 | 1,420; 3,699 | 226; 96; 1 |
| New 2 | 99.24% | 246; 361 | 3,084 | 1,493; 5,582 | 113; 77; 8 |
| Old 3 | 99.60% | 323; 455 | 600 | 977; 6,095 | 51; 19; 0 |
| New 3 | 99.94% | 241; 350 | 516 | 460; 708 | None |

No frame was late, damaged, unordered or unsynchronized. The studios' viewers had no violation, and a quality of 0.991 to 0.997. The join is 70 to 80 ms
faster in every pair. The frames' share depends more on which machine stalls than on the code.

**The new code was worse on a stalled machine.** Its 208 spectators had 2,028 and 1,424 s of gaps over 500 ms, against 571 and 757 s in the runs before. They took their own
slowness for their edge's, and changed edges. [browser-retries.md](browser-retries.md) describes the rule for leaving an edge; later changes did not run on these machines.

### The table for 0.6.0

This is run "New 3". The limits are counted as in the first table.

| | Join, to the first instant | One frame, from its capture | Switch, to the new studio's first instant | Recovery, between two instants |
| --- | --- | --- | --- | --- |
| Limit, ms | 80 | 126 | 105 | 340 |
| Count | 7,000 | 4.5 million instants | 7,525 | 269 |
| Half; 90%; 99%; the last, ms | 241; 321; 414; 543 | 161; 256; 335; 552 | 135; 181; 245; 287 | 453; 473; 516; 609 |
| Median to limit | 3.0 | 1.3 | 1.3 | 1.3 |
| Machines: half; 90%; the last, ms | 403; 514; 543 | 163; 199; 218 | 256; 278; 287 | 492; 516; 609 |
| Edges' core time: computing | 9% | 9% | 10% | 9% |
| Sending: system calls; tunnel and interrupts | 5%; 23% | 6%; 27% | 6%; 27% | 6%; 26% |
| On disk | 0% | 0% | 0% | 0% |
| Waiting for a core that another tenant had | 7% | 7% | 8% | 8% |
| Idle, waiting for frames | 56% | 51% | 50% | 51% |
| Why the last were last | The three slowest were in Stockholm, furthest from the origin | Distance: the median from Bangkok is 238 ms, and from New York 111 | Not traced | The three slowest had their standby in Stockholm, 130 ms away |

The edges still wait more than they work, and what a
spectator waits for is distance and the timeout. The join remains above twice its limit. It was not traced further.
