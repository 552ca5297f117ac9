# Admission at an edge

## Problem

Each thread of an edge had its own share of `max_viewers` and of the uplink, and refused newcomers only while it was saturated. With
twice its capacity, an edge evicted and readmitted a thousand spectators every few seconds, and `/healthz` gave 200 or no answer.
Native viewers and child edges were outside the uplink's budget, and an audience that came before the cameras cost nothing.

## Design

- **`AdmissionController`** is the one state of the process. Every `LastHop` reports its demand to it every 100 ms, and asks it for each
  newcomer. `/healthz`, redirections and the metrics read it.
- **CPU time** stays a limit of each thread, because a connection cannot change threads. The listener avoids a full thread.
  `CpuCostModel` predicts the load of layer 0 for one more viewer, from the measured load. A gateway's browsers use the same code.
- **The uplink** is one pool, in this order: the children's layer 0, the viewers' layer 0, the children's upper layers, the viewers'
  upper layers. `EgressPacer` spreads an instant's sends once the pool is half used.
- **Two thresholds** for each resource keep an ended viewer from being admitted again.

The model's ratios come from earlier runs: 0.64 ms a second for a viewer of 3 Mbps and 1.43 ms for one of 12 Mbps, so about 5 Mbps cost
as much as the session itself, and 0.21 ms for a session without frames.

## What failed

| Attempt | Result | Instead |
| --- | --- | --- |
| Admit whenever the current estimate has room, and end viewers after 1 s of saturation | Each dip of the load admitted more: 2,606 grew to 2,815, and 352 were ended | The limit is averaged over 5 s near the limit, and saturation must last 2 s more |
| A plain moving average of the load | 130 refusals at 1,267 viewers of 3,300, probably after a stall of the host | The median of five samples comes first |
| No cost for a join | A burst that fitted was refused in part, in 1 of 2 runs on 2 cores and in 2 of 3 with 10,000 on 8 cores | An opened session counts as 1.5 s of a viewer. None was refused in 5 runs on 2 cores |
| Hold the count for 20 s after ending viewers | After one overload, 8 threads on one core stayed at 1,377 viewers with every layer | The averaged limit restarts from that count. Another run rose from 2,103 to 3,025 |
| Admit up to a load of 0.85 | A crowd's handshakes saturated the loop, and up to 213 of 6,000 had no answer at the end. One run served 3,852 of 4,200, where `overloaded_edge_never_reports_full` assumes that at most 90% or all fit | 0.8. The two were not compared in alternating runs; it probably costs 6 to 10% of the viewers |
| Admit up to 100% of the budget as frame bytes | A tester (a model) found a 30 Mbps line congested by the headers of 1,250-byte frames | Each viewer adds 40 kbit/s |
| Admit up to 93% of the uplink's budget | An edge with one-layer cameras took fewer viewers than `plan` states | 100% |
| The browsers' budget for native viewers, without pacing | 12 simulated viewers on 12 Mbps lost 132 of 1,440 frames of layer 0 in 4 s | With pacing 1, but 254 at four times the rates. A datagram byte counts as 1.125, which gives 162 there and 0 to 14 in three other cases |
| Native viewers' bytes unknown to the pacer for the children | 123 lost frames beside three children, in the simulator | `set_uplink_charging`: 0 |

## Results

The machine was shared, with a load of 33 to 70 on its 32 cores, so single runs vary by about 20%. The runs with 6,000 alternated with
the release (2e04b4ef), and no promise was violated in them. They include the changes to handshakes and retries of the same release.

```sh
bench/audience/run_audience.py --edge-cores 0 --studio-cores 1 --load-cores 2-7 --spectator-count 6000 --burst-s 12 --window-s 8
```

| 6,000 spectators on one core | Release | Now |
| --- | --- | --- |
| With a steady picture | 1,518, 1,080, 2,506 | 3,262, 2,878, 2,856: every admitted one |
| Without a picture or an answer | 2,099, 2,181, 2,027 | 0 |
| First picture or refusal, longest | Not recorded | 698, 416, 416 ms |
| `/healthz`, longest | Over 5 s | 97, 72, 42 ms |

| Single runs | Before | Now |
| --- | --- | --- |
| Layer 0 of 12 native viewers on 50 Mbps | 58 to 82% | 97.1% without pacing, 100% with it |
| Layer 0 of browsers beside three child edges | 77% | 99.2% without pacing, 100% with it |
| 3,200 on two edges of one core, and one is paused (at a load limit of 0.85) | | The survivor took 1,430 more within 1 s. 2,898 had no gap over 500 ms |

## Costs and open points

- A loop ends its first viewers after 3 to 4.5 s of saturation. It was under 2.3 s, for newcomers only. An edge now ends viewers of any age.
- A full edge sends almost no upper layers, where it used to keep some in reserve.
- The share of the capacity that is served was not measured, because no run found the largest audience of a loop without admission.
  The release already collapsed at 3,000 on this machine.
- The survivor's own spectators' gaps were not recorded separately. Bursts of newcomers in the fixture of `EdgeAdmission` do not
  reproduce them, with a full uplink or a full core. That fixture has no cost for a refused handshake.
- Native viewers whose layer 0 takes over 60% of the uplink can still lose up to 11% of it in the simulator. Each path's estimator takes
  the shared queue for its own, and lowers that viewer's budget. A later sweep of 4 to 24 viewers at 62 and 72% lost 0.4 to 2.9% with
  a layer 0 of 0.3 Mbps, and nothing with 1.2 Mbps. Twelve viewers lost 0.2% at 50%, and nothing at 40%.
- If the line is slower than `uplink_mbps` states, the sessions' own link budgets fall, and admission takes that for room: with a line
  7% short, 70 were admitted and 21 served (before: 60 and 19). Counting the requested rates instead would waste the uplink whenever
  spectators rank more than their own lines carry.
- No real cgroup quota was run. Eight threads on one core stood in for it, and collapsed in two runs before the retries were paced by
  cores and reductions were spaced. The default number of threads now follows the quota.
- The profile of a full edge is flat: kernel 39%, viewcast 35%, AES-GCM 8%, and no function of ours above 4% (`make_schedule`). The cost
  per frame was left as it is.
