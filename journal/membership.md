# Which sites have sessions

## Problem

A session opened on demand costs three round trips, which no view change can afford, so sessions open ahead of need. With
256 sites, control traffic must stay within 4 Mbps, and CPU and memory within twice those at 64 sites.

## Records

Pushing the directory to every neighbour would cost each of 64 sites 63 x 64 records of 400 bytes at start, 1.6 MB. A
gateway pushes only its own record and a digest, and pulls the rest from one partner at a time.

## Sessions

If each site chose its own subset, the union with its dialers would be up to twice as large. A hash of the pair makes both
choose alike. `festival_256` in the simulator:

| version | sessions | control, Mbps per site | `view_quality` | late frames |
| --- | --- | --- | --- | --- |
| 96 by hash, 128 on demand for 30 s (2 s run) | 170 sites; all 255 at popular sources | mean 2.6 | 0.29 | 754 |
| 72 by hash, 8 trials of 5 s on demand (7 s run) | all 255 dial popular sources | median 2.4, most 9.0 | 0.465 | 6,609 |
| Also at most 88 links unless dialed, and 1 request in 5 acted on (7 s run) | | median 2.2, most 4.9 | 0.609 | 40 |
| The same, with handshakes charged to the pacer (whole run) | | median 2.0, most 4.6 | 0.602 | 0 |

The subset has since grown to 256 sites (large-spaces.md). The tree protocol and the probing changed between these rows too, so they do not isolate this part's gain.

Our wrong guess was that bounding what a site dials bounds its sessions. Every site with an ungranted request dials the
same few sources. Their control traffic and probes then took 18 of 40 Mbps, the uplink's queue stayed full, and new sessions
measured their clock offset through that queue, which made frames late. The bound has to be at the receiver.

Two bounds needed an exception. A site with three links in a space of 256 would find none in its subset, so a site with
fewer than 12 links tries all. A newcomer whose only known member is full could never join, so such a site is accepted.

In the whole runs, the simulator used 6.2 CPU-seconds and 21.9 MB per site at 256 sites, and 4.3 and 20.6 at 64, clients
included. The median control rate at 64 sites was 1.1 Mbps.
