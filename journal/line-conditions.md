# Telling policers from loss, and queues from routes

Figures are simulated unless they say otherwise. `a/b/c` are percentages delivered by rank.

## Policers that were not there

**Problem.** After 20% random loss, the dashboard reported a policer for minutes. Testbed runs were bimodal in CPU time.

| cause | how it was found | fix |
| --- | --- | --- |
| A lost small packet was counted at a backlog of 1,500 bytes, and a delivered one at its own size. The lowest bucket never had a loss, so any random loss showed a threshold | Fits recurred every second under steady loss | Both count as a typical packet |
| A link's threshold ended only when padding exceeded it, which a link as fast as the uplink never allows | Reading | A lease of 4, 32, then 256 s, renewed only by reproduction. Only a reproduced threshold is reported |
| The downlink tested every 48 losses, however long they took. One overflow of a link, or one stall of the emulator, supplied the significance, and random loss on other paths made it look shared. Every sender then woke each 250 us for 5 minutes | Logged in 6 of 12 testbed runs. `spin_storm` used 2.4 to 2.6 cores with it and 1.8 without | The lease; and the 48 losses must fall within 500 ms |

Seconds reported as policed in a 330 s run with lossy links, four seeds: 229, 34, 29 and 22 before, 0 after. With the lease
alone, the false downlink policer still appeared in 4 of 8 testbed runs, but lasted 4 s.

With a real policer, the rate between two drops is too low whenever the sender wakes late, because a 1 ms bucket overflows.
On a kernel policer of 120 Mbps the estimate fell to 76. The configured rate now competes with the measured one by
likelihood. With stalls of up to 4 ms in 2% of turns, `policed_uplink` rose from 0.80 to 0.98 (8 seeds).

## Routes and TCP

**Problem.** A longer route was "a TCP transfer" for 100 s, because the base delay is frozen while a queue stands. Yet a real
transfer beside a 15% load took 16 to over 57 s to be named: a 20 ms pause moved its queue by 3 ms, which counted as a route.

A pause cannot separate the two; their shape can. A route is one step and then constant, and TCP passes through many levels.
`BaseTransitTime` counts the levels. The light load is now named 4.3 to 4.9 s after the transfer starts (8 seeds).

| failure | fix |
| --- | --- |
| Every varying queue counted as responsive, also the one that heavy unresponsive traffic leaves | After a recent decrease, the longer refill test decides |
| A step of 6 ms before one of 150 ms made two levels | A step of four times the earlier movement restarts the count |
| On a full link the pause drained our own paced backlog, which looked like a response | The response is net of the predicted backlog |

## A queue per flow

**Problem.** Under fq_codel a TCP upload looked like three slower links. Each link's share depends on the others' load, so
the estimates never settled, and some links claimed their rate back as if from a FIFO.

The uplink's replay now has a fluid fair queue with a number of competing flows. On a packet-level fq_codel with the kernel's
CUBIC it leaves a mean error of 0.7 to 1.5 ms, against 3.3 ms for a FIFO.

| `tcp_upload_fq_codel`, 12 seeds | `view_quality` |
| --- | --- |
| before | 0.842 |
| whole numbers of competing flows | 0.916 |
| also 0.25 and 0.5, since a starting transfer is not always backlogged | 0.913, with one run at 0.53 |
| and no responsive mode while flows compete | 0.941 |

It was wrongly chosen for a shaper whose bucket was unknown, and for TCP in a FIFO. The FIFO is now tried with buckets, and
a queue that every path shares rules it out. Ranks 5 and 6 still swap in some runs with a steady estimate: that is the
auction's pooled bid. The network model's CoDel had included a packet's own transmission in its sojourn time, which gave
an unresponsive flow 5.54 of 10 Mbps; it is under 5.5 again.

## Wi-Fi and long turns

A last hop that was over 96% full never cleared the backlog of a pause, and lost frames of every rank: 92/71/92/57/85/82 at
97 Mbps. Reserving the rate that clears a pause in 2 s gives 100/99/99/98/98/0. At 100 Mbps that costs the sixth stream, which
had mostly fitted (0.98 to 0.92).

A gateway with 300 viewers on too few cores took its own long turns for queues, lowered every last hop to 2 Mbps, and
probed them all. The host now reports when a turn's packets left.

## Real processes on a kernel network

One run on each of three 8-core virtual machines. The third stalled most often.

| case | runs |
| --- | --- |
| tbf, 50 Mbps, 128 kB | no frame of the three streams lost; estimates of 49, 46 and 49 Mbps |
| policer, 64 kB | 99 or more at all ranks, three times |
| policer, 16 kB | 99 or more, twice; 96/96/93/95/82/82 |
| policed downlink, 64 kB | 100 at all; 98 or more; 100/100/98/100/100/96 |
| TCP upload, 50 ms FIFO | 98 or more at ranks 1 to 4 and 96 below, three times; TCP keeps 24 Mbps |
| TCP upload, fq_codel | 100/99/99/99/8/94; 99/99/98/99/87/6; 99/100/98/98/90/12 |
| Wi-Fi | 99/100/98/97/98/0; 99/100/98/96/97/0; 95/97/89/88/88/11 |
| 300 viewers on 3 cores | blank for 237, 347 and 391 ms. In two runs some first views were refused later than 500 ms, while the clients started |

## Constants

Intervals and tolerances that meant the same now come from `estimator_parameters.h`. That leaves 163 of 208 named
constants, not half. The rest belong to separate mechanisms: the wire format, the search grid, the prober and the downlink.
