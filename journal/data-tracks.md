# Audio and data tracks

Published as cameras, 50 audio packets a second lost half their messages, because an instant holds one frame of a stream.
The targets, under `studio_day` with 1% loss: 99.9% delivered, p99 within 15 ms of the shortest path, and a gap of at most
150 ms when a gateway dies. All figures are from the simulator, one run each.

## Choices made without a measurement

- **Not in the Forest.** Its trees minimize the loss of value under a deadline, not delay.
- **A path vector per track, not per site.** A full uplink sends one track on another route than the rest. With routes per
  site, two refused sites would select each other.
- **Copies, not retransmission or parity.** A round trip exceeds 15 ms on every link, and parity waits for the next
  packet, 20 ms later. Two copies leave 0.01% per hop at 1% loss.
- **Only the active gateway sends.** If each gateway sent one copy, a takeover would leave no gap, but both would have to
  agree on admission, and a standby has no loss estimate.
- **A credential per track.** A camera's or viewer's credential would have gained a right that its holder was not given.
- **Dancers reach viewers as their own state,** not in the layout, which is 100 kB with 256 sites.
- **libopus in WebAssembly in the page.** WebCodecs needs a secure context.

## What each mechanism gains

Three sites; the route has two hops of 60 ms, and the direct link takes 180 ms. The longest gap in ms, and the lost messages:

| Fault | All | No copy to the standby | No resend at takeover | No backup route |
| --- | --- | --- | --- | --- |
| Two crashes at the source | 61, 0 | 61, 0 | 91, 4 | 61, 0 |
| Two at the relay | 61, 0 | 80, 2 | 80, 2 | 61, 0 |
| Two at the receiver | 28, 0 | 230, 18 | 28, 0 | 28, 0 |
| The relay's only gateway crashes | 80, 1 | 80, 1 | 80, 1 | 3,910, 191 |

200 random schedules of crashes, pauses and partitions broke no promise, and each recovered. With 64 sites, 16 tracks,
1% loss and no frames, all 201,600 messages arrived, with a p99 of 10 ms above the shortest path.

## The latency target is missed

The routes are within 2 ms of the shortest, so the rest is queueing in the network. The first guess was the 10 ms that
pacing keeps in each uplink. Halving it moved the median, and little of the tail. The uplinks' p99 was then 4.5 ms, three
downlinks' 32 to 46 ms, and two links' 32 and 45 ms: frames of one tick reach a site from several senders at once.

| Latency above the shortest path: p50, p99 in ms; `view_quality` | `studio_day` | A fresh variant |
| --- | --- | --- |
| No tracks | 0.577 | |
| Tracks | 7.5, 26.8; 0.578 | |
| Half the paced backlog while sending tracks (kept) | 4.8, 22.5; 0.574 | 5.2, 27.0; 0.533 |
| Also limit each sender's peak rate to its share of the downlink | 3.2, 9.8; 0.539 | |
| The same, 1.3 times the share | 3.8, 10.8; 0.555 | 4.5, 22.2; 0.505 |
| The same, 1.6 times the share | 4.0, 12.0; 0.563 | 4.8, 23.2; 0.519 |

The last three rows apply `DownlinkPolicer::get_peak_rate` to every downlink. They meet the target on one scenario and not
on the other, and cost 0.011 to 0.035 of quality, so they are not in the code. The cause of the variant's remaining tail
was not examined.

## Result

`build/track_bench SCENARIO` adds 1% loss and a 64 kbit/s track per site. In two simulated `studio_day` runs with a gateway crash, 81,199 of
81,200 messages arrived, with gaps of at most 72 ms. Latency above the shortest path's had a median of 5 ms and a 99th percentile of 27 ms,
mostly from queueing behind frames in downlinks. The tracks cost 0.003 of `view_quality`.
