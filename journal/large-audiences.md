# Large audiences of native viewers on a gateway

## Problem

In 0.4.0, one core served about 250 outside viewers (4 streams of 2 layers each, 3 Mbit/s), and more than 300 made it
collapse for all of them. A viewer's instant of 25,000 bytes cost about 210 us, of which 44% was in the kernel: each layer was
its own send operation and woke the viewer. Each view change admitted all viewers again, nothing limited the audience, and
the standby replaced the busy gateway again and again.

750 viewers leave 89 us for an instant. One train of 25,000 bytes with AES-GCM costs about 15 us at the 13.6 to 16 Gbit per
CPU-second of the roofline, and nginx needs 48 us on loopback.

## Options

- **Serve native viewers from `core/last_hop`.** That module writes to a reliable stream. Native viewers need loss repair,
  pacing and a clock for each path, which are in `core/link`, so the cost would have stayed. Only `CpuBudget` is shared.
- **Switch by the measured load.** The cheaper mode lowers the load that selects it, and the simulator has no load. The
  number of viewers selects the mode instead. Sites with fewer than 64 viewers behave as before.
- **Sums for each track, which a view change updates.** Blank costs and latency floors depend on whole views, so this needs
  a new `LocalDemand`. Limiting how often the demand is rebuilt took the rebuild to about 2% of the time.

## Choice

`BatchQueue` sends a viewer's frames together, padded into one train. `CpuAdmission` sheds in a fixed order. A view change
is admitted against the budgets of the last poll.

| Change | Effect, on a machine with a load average of 50 to 90 unless stated |
| --- | --- |
| Batches, padding and the slower poll, measured together | 120 viewers: 0.38 to 0.21 cores |
| No shedding for a burst of handshakes | 300 viewers on 0.45 cores: 44% to 99.9% of the frames have both layers |
| Fewer handshakes, and longer timeouts for replies | 800 viewers: 2 to 0 takeovers |
| No new statuses for refused viewers | They had taken 14% of the time, and control packets 15% |

On an idle AMD EPYC machine with one core for each gateway, in three runs:

| Load | Result |
| --- | --- |
| 750 outside viewers | At least 99.99% of the frames, 70 to 87% of them with both layers; 0.95 cores; no takeover |
| 100 inside viewers at 90 Mbit/s | 10.2, 11.1 and 11.2 Gbit per CPU-second; the worst run had 98.7% of the frames |
| 2,250 outside viewers | 15 to 23% of the frames, no viewer with 95% of its frames, and one takeover in each run |

These runs precede the fixes for the last two failures below. With them, and with no takeover in any run:

| Load | Result |
| --- | --- |
| 750 outside viewers, three runs | At least 99.95% of the frames, 78 to 100% with both layers; gaps of 360 to 373 ms (p99) after a kill |
| 2,250 outside viewers, one run each | 207, 395 and 769 viewers get 95% of their frames in the 10 s that begin 5, 12 and 19 s after the join |

The handshakes of 2,250 viewers take about 14 s, during which the gateway sheds more than it needs to later.

## What failed

- Shedding on saturation alone: the handshakes of a simultaneous join saturate the loop for seconds, and the budget fell to
  its minimum. The time that batches wait shows whether frames are late.
- An overloaded gateway read other sites' replies after their timeout of 200 ms, and reported that it reached no site.
- Once the active gateway accepted fewer handshakes, its standby had more viewers and took over for that reason.
- A successor that resent 300 ms of frames to 750 viewers left gaps of 526 to 733 ms (p99). Without those frames, a viewer's
  gap is about one deadline and one period. With 200 viewers, resending is better: 230 ms.

## Three times the capacity

This section's figures are from a 2.1 GHz Xeon virtual machine whose other 24 cores were busy. There, 324 of 2,250 viewers were
served after 5 s, and the rest read `timeout`, `no_frames` or `site_down`.

A handshake takes over 1 ms, so 2,250 need more than half of those 5 s. Moving them to another thread was rejected without a
trial, because the gateway has one core. The profile also showed that a session without frames is not free: with about 2,000 of
them, heartbeats, polls, statuses and further handshakes left a tenth of the time for frames. So the gateway now refuses before the cryptography.
A Hello states that it is a viewer's, and the answer is a hint, which the viewer reports as `cpu_full`. The hint is
unauthenticated like the others, and needs the handshake's random id.

| Step | Served of 2,250 after 5 s |
| --- | --- |
| Before | 324, one run |
| The hint and `NewcomerGate`; Finish before Hello; sessions indexed by instance, since a shared credential made joins quadratic | 923, one run |
| With the speed changes below, and a gate that closes at a wait of 100 ms instead of 60 | 1,023, 1,076, 1,101 |

The standby still accepts everyone. If it deferred too, it would hold other viewers than the active gateway serves.

## Speed

700 viewers took 0.88 cores before the changes below and 0.66 after, in one alternating pair. The shares are of the protocol
thread's profile before and after; the changes were not timed separately.

| Change | Share of the profile |
| --- | --- |
| Recipients share a frame's segment layout, and transfers come from a pool | Creating segments: 10.3% to 3.0% |
| `ViewPool` sums the views by differences | Demand and Forest: 6.3% to under 1% |
| A flat table of permitted recipients, and one decision for a public frame | Access checks and iteration: 3.0% to 0.1% |
| A view that fits every budget is not valued | Admission in the poll: 2.8% to 1.4% |

Preloading mimalloc into the earlier build gave 0.58 cores against 0.71. The pool was chosen instead, because it adds no
dependency to the packages. The two were not measured together.

1,000 viewers get at least 99.97% of their frames after 5 s. 1,200 get them only after 7 to 13 s, and mostly without the upper
layer: their handshakes get only the idle time. Dropping the upper layer saves little, since most costs are for each viewer.

## What remains

Sending and AES-GCM are now 28% of the time. Queueing a transfer (10%) and expiring it (6%) miss the cache, because a frame
visits all viewers before any is sent to. Creating the transfers when a viewer's batch leaves would remove one of those passes.

A gateway's native viewers still do not use `core/last_hop`, so admission and statuses exist twice. That module takes only
complete frames, so the studio's viewers would lose the forwarding packet by packet, and the costs above are in `core/link`,
which would stay.
