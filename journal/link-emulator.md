# The link emulator and the launcher

## Problem

Real gateways must be measured over 28 links at more than 2 Gbit/s, without root or netem, with the same model as the
simulator. The gateways infer queues from sub-millisecond delay changes, so the emulator's own scheduling must not look
like a queue.

## Options

| design | why not, or result |
| --- | --- |
| One thread | Not built. The chosen design uses 1.2 to 1.4 cores at 2 Gbit/s on this virtual machine, so one would not have been enough |
| Threads by destination, one model under a lock | Not built. A site's uplink would see packets out of order whenever one thread is late, and count the lateness as queueing |
| A port for each pair of gateways | Not built: 16,000 sockets for 64 sites, and addresses that differ between peers |
| **One receiving thread that orders packets by kernel timestamp, and sending threads by destination** | Chosen |

The receiving thread feeds the uplink and the link with the time at which the kernel got each train, so its own lateness
disappears in the link's delay. Only the senders' lateness reaches the gateways, and every run reports it. Each sender has
a private copy of the model for its downlinks, so there is no lock around the model.

| run, 10 cores | between sites | emulator cores | lateness p50, p99 |
| --- | --- | --- | --- |
| `smoke` | 0.03 Gbit/s | 0.20 | 0.15, 0.35 ms |
| `spin_storm` | 2.05 Gbit/s | 1.41 | 0.25, 0.60 ms |
| `ample` | 3.23 Gbit/s | 1.10 | 0.25, 1.05 ms |

`ample` carries more for less, probably because its fast links leave longer trains; on `spin_storm` a train has 3.4
packets. The cost is in wake-ups and system calls, not bytes: senders take 80% of the time, and the heap a fifth.

## Wrong guesses

- **Starting 1,768 processes.** Each client loaded the whole 440 kB festival scenario, 65 ms of CPU time each, and the
  gateways started 10 s late. Each site's clients now get a file with only their part.
- **A lower rate makes any machine enough.** At `rate_scale` 0.02 the festival still saturated 10 cores, and at 0.05 the
  demo scored 0.07 on 2 cores. The cost is per frame and per process. The demo therefore also lowers the frame rate and the
  number of cameras and viewers, and rendering threads yield to the gateways.
- **Stall detection by waking every 10 ms** costs 100,000 wake-ups a second for 1,000 viewers. Viewers now wake that often
  only while a view change is open. Missing part of a stall only makes the checks stricter.

## Processes

`PR_SET_PDEATHSIG` ends every child even if the launcher gets SIGKILL, also a stopped one. `posix_spawn` cannot set it and
`fork` would make the emulator's threads fault on every page, hence `vfork`. Each run takes a loopback address derived from
its process ID, so concurrent runs cannot take each other's ports, also while a killed gateway's port is free.
