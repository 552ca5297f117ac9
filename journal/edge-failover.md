# A browser's move to another edge

## Problem

When an edge was killed or paused at the peak, the p99 of the spectators' longest gap was 0.67 to 1.51 s, against a limit of 1 s
and a target of 500 ms. That was on loopback. Every spectator of the failed edge needs a TCP and TLS handshake and a ticket
check at the same moment, at edges that have just gained load. On a real line, the move also takes five round trips: TCP, TLS,
the upgrade, the view and its frames.

## Options

| Option | Why not, or why |
| --- | --- |
| Handshakes take CPU time from upper layers | Dropping every upper layer frees only a quarter of a core's time, and all viewers would pay. It saves no round trip |
| TLS resumption | The edges would have to share a ticket key, and a browser resumes only with the same host name. It saves one signature, and neither the key exchange nor a round trip |
| A standby connection (chosen) | The move needs one round trip and no handshake. It doubles the edges' connections |

A standby is an ordinary session that has made no request, so no message was added. It is not in the list that the last hop
polls. It does return the tokens of its heartbeats, so its round trip and clock bound are current when it gets the view.

The standby is the fastest of the edges that the page has tried, in any site. Preferring another site would shorten the loss of
a whole site, but would send viewers across an ocean whenever one process fails.

## Results

7,500 spectators on 3 edges of 4 cores, on 32 idle cores. The load generator became one process for each core at the same time,
so the middle column is the new generator with the standby switched off in the dialer.

| p99 of the longest gap, ms | Before, three runs | Without a standby, one run | With it, four runs |
| --- | --- | --- | --- |
| Killed | 1,100 to 1,230 | 803 | 241 to 420 |
| Paused | 1,390 to 1,510 | 1,230 | 513 to 522 |

A pause misses the target of 500 ms, of which the silence timeout takes 320 ms. A shorter timeout was not tried, since a stall of
Wi-Fi would then move the viewer. Connections rose by 11 to 16%. The standbys' share of the CPU time was not isolated; the 2% in
`stream_sender.cpp` follow from the number of messages.

## 8 studios and 10,000 spectators

| Attempt, with a power loss of one edge | Result |
| --- | --- |
| 3 Mbps with sound; 4 edges of 3 cores; 18 cores for spectators | The generator was 99% busy. Its late reads looked like silent edges, and it opened 160,000 connections. 70% of the frames. The records were not checked |
| 3 Mbps; 5 edges of 2 cores; 20 cores for spectators | The generator was 93% busy, and the edges refused 7,380 streams as `cpu_full`. 97.5% of the frames. An independent checker found 10 late recoveries and 12 unanswered view changes. Ours was reported to find only the 10, which later runs did not reproduce |
| The same with 3 streams, 2.25 Mbps; two runs | No violation by either checker in 3.1 million instants each. The workload is lighter, so this does not replace the run above |

**A question for more machines.** Do 10,000 spectators of 3 Mbps with sound keep every promise through a power loss, when the edges have
the spare capacity that `plan` recommends and the spectators have CPU time of their own? That needs about 20 cores of edges and 32 of
spectators. The studios of these runs also had no viewers, no delay and streams of 0.75 Mbps. [where-the-time-goes.md](where-the-time-goes.md) has the answer.
