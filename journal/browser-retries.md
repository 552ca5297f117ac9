# When a browser retries, and when it moves

## Retries

A refusal costs an edge a TLS handshake, about 0.7 ms of CPU time. The browser cannot know how many others wait.

| Option | Result |
| --- | --- |
| A constant 2 s (before) | 3,000 refused browsers take a core |
| The browser doubles its delay | Not built. A limit that suits 10,000 waiting browsers keeps a single one out for 20 s after room appears, and the load still grows with the crowd |
| The refused connection stays open, and the edge calls it | Not built. It needs no handshake, but the connection table would grow with the crowd, and not with `max_viewers` |
| The server states the delay (chosen) | A few refused browsers retry every 2 s. A crowd returns at 100 a second for each thread, up to 2,000 browsers a thread, and fills free room at that rate |

The cost is that the last of a large crowd enters up to 30 s after room for all has appeared at the same edge.

## Moves

A move costs the new edge a second of double service, and a handshake for the next standby. So a whole audience must not move for a cause
that all edges share.

| Signal | Result |
| --- | --- |
| The edge asks its browsers to move when it has no parent (before) | An outage of the origin moved everybody |
| The browser compares the parent states of its edge and its standby (chosen) | After a pause of the origin of 1.5 s, none of 1,612 spectators had a gap of over 307 ms |
| The edge states that it is slow | Not built. It cannot see a slow route, and all its browsers would leave at once |
| The browser measures its time without timely frames, while the statuses put the cause at this edge or nowhere, and each move doubles the limit | In one pair of runs on 106 machines, frames rose from 98.5 to 99.1%. But on one machine that stalled for up to 0.8 s, the longest gap rose from 2.3 to 19 s, and ended at another edge |
| The same, but not after a stall of the page or with `last_hop_full`, and at most once a minute (chosen) | Tested only in `BrowserClientTest`. A congested route to one edge now looks like the viewer's own line |

## The first instant

A viewer delivers nothing that was captured before its start, because its predecessor may have delivered that. A browser's start was the
edge's hello. It is now its first attempt to connect, at which the predecessor has ended too. So the handshake and the frame's path
overlap, and the edge's cached frames count. An older frame is never safe, since the predecessor's edge may have been faster.

With a handshake of 400 ms and frames that take 220 ms, the first instant came after 430 ms instead of 660 ms. In one pair of runs on 106
machines, the median fell from 316 to 248 ms. One of 30,000 joins there had a false `unsynchronized`, and none before. Its cause is not traced.

## One of two edges loses power

`run_audience.py --fault power --window-s 21` ran with one core for each edge, on a busy machine. With 2,800 spectators, the load generator
was 83 to 92% busy, so part of each gap is its own. The columns have three alternating runs, except that one run of the release was lost to an error in the script.

| 2,800 spectators | 2e04b4ef | With these changes, and the new admission |
| --- | --- | --- |
| Connections | 26,911; 28,074 | 12,210; 14,606; 14,198 |
| Spectators with 95% of their frames | 1,054; 1,151 | 2,065; 1,327; 1,329 |
| Refusals as `site_down` | 8,264; 9,055 | 0; 1,150; 2,336 |
| The lost edge's spectators are served or refused: median, ms | Not recorded | 445; 467; 519 |
| The same: 99%, ms | Not recorded | 1,008; 2,779; 3,395 |
| The other spectators' longest gap: 90%, ms | Not recorded | 1,056; 4,591; 14,228 |

An earlier run of 2e04b4ef, at a quieter time, had 15,444 connections and 1,803 such spectators. With 1,400 spectators and `max_viewers = 1000`,
which leaves the generator half idle, everybody was served or refused within 650 ms, in one run.

**What stands in the way.** The edges were over 80% busy before the fault, and the survivor also refused some of its own spectators. The benchmark cannot
separate the rest of the tail from its generator on six cores. A connection for the edge and one or two for the standby are needed without any fault, and
further attempts go to the dead edge, where they cost nothing.
