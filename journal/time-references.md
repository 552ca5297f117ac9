# Time references, inheritance and votes

## Problem

Each session took the two directions of its path to be equally long. With routes of 180 and 80 ms every instant was out
of sync, and a frame 336 ms old was reported as 286 ms. No exchange of packets can reveal that. Three further causes were
our own: a direction that got shorter was taken for the end of a queue, a restarted gateway forgot what its predecessor
knew, and NTP slewed the clock that the protocol took for an oscillator.

## Options

Only the chosen ones were built. The figures of the others are calculated, for references of 2 ms.

| Option | Window that two sites lose | Verdict |
| --- | --- | --- |
| Packets and asymmetry margins, as before | 21 ms plus the hops' errors | The fallback |
| References correct each hop, and the bounds add up | 8 ms direct, 24 ms over three hops each | Eight rigs may leave only 4.2 ms |
| A UTC stamp in the frame only | 4.2 ms plus the cameras' hops | The grid and the relays' deadlines stay 50 ms wrong |
| **The stamp, and corrected session offsets** | the same | Chosen |
| One timescale that all gateways steer | the same | Needs a control loop and merges after partitions; static corrections need neither |

When every site is precise, a session's offset is the references' difference rather than the packet estimate. The grid
must find the gap between rigs on the times that viewers compare, and the two differ by up to 4 ms.

Corrections lie on top of the packet estimate and never enter it, so a reference that turns out to lie leaves no trace.

A wall clock that steps is bridged by holdover instead of being distrusted. Packets could not refute a step below the
shortest link delay, and distrust would cost free-running rigs most of their window.

Coarse references drop the asymmetry margins from the window, so they admit more than no reference does. With the margins,
rigs more than about 10 ms apart never appear together. Such instants say that their window is unverified.

## What each change gained

Simulator, four sites, no references, 0.5% loss, one run each. "Missed" is the worst stream's frames.

| Case | Change | Before | After |
| --- | --- | --- | --- |
| One direction 100 ms shorter, 5 s into the run | An offset is established after 5 s, not 8 s | 5 instants out of sync, 425 of 450 missed | none, 14 missed |
| Delays drift from 180 to 20 ms and back | The error bound grows only by drift and by the offset's own shifts | 259 of 945 missed | under 3% |
| One-way change, then a rolling restart | A new session is compared with the last second's round trip, not the least | 48 of 345 missed | under 3% |

The three changes were made together; each case exercises one of them.

## What failed

- Booking every step as asymmetry removed the recovery of a session that opened through a standing queue: the fault
  search found a lasting spread of 56 ms. Its peers knew the path from before, so a new session now keeps their history
  until its round trip matches. A site's very first session has no history, and needs a reference.
- When such a queue drained, the other sessions' stale votes pulled the corrected one back by 44 ms. Votes that packets
  refute, or that predate a large inherited correction, no longer count.
- A site's only gateway that crashes within about 4 s of a route getting longer still waits 5 s for its links.

## Restarts

A gateway that restarted after a step of 8 ms trusted its clock, and stated errors of 2.4 ms. It now inherits the step, or a much finer reference, from its sibling's first report.
A site's only gateway cannot, so the fault search, which no longer spares one, finds such a schedule now and then (seed 85000115). The other sites' path histories could reveal the step; that is not built.

A restarted chronyd's first readings, with errors of seconds, no longer replace a holdover. With a restart of chronyd, two crashes and reversed NTP routes, a remote rank is delivered in 47 to 68% of the ticks, against 54 and 56%: no clear gain,
because the reversal makes the holdover's error grow by 4 ms a second. That growth now includes what the source states. My first version had no limit on it, so an unconverged chronyd's
1 s a second made the reference invalid after a minute, and viewers lost all remote audio for 7 s.
