# 256 sites: sessions to all, and what a crash does to deep trees

## Problem

`festival_256` missed the 1 s crash recovery for 1 to 3 of 4,000 viewers, and reached three quarters of its bound. To get
more failures for less CPU time, the experiments use short cuts of the festival: 8 or 10 s with one storm, and the most
watched site's gateway killed in it. There the old code had 13 violations. Simulator, `rate_scale` 0.1, generator seed 11 at
256 sites, seeds 11 to 13 at 64. With the crash, a mean of three runs varies by about 0.007; without it, by 0.003.

A log of every join's sequence of parents showed three separate causes.

## 1. Without a session to the source, a join is a random walk

With sessions to 72 of 255 sites, and popular sources full at 88, most sites could reach neither the source nor the holders
that it would have named. They asked one neighbour after another to relay. Relaying costs two copies at the market price,
so it hardly ever paid: 960 urgent messages per site and second, for nothing.

| Change, at 256 sites | `view_quality` |
| --- | --- |
| Base of this table (no displacement, delay cost 2.5 per second) | 0.465 |
| **Sessions to every site** | 0.543 |
| 40 advertising neighbours instead of 16 | 0.481 |
| Relaying costs 0.6 instead of 0.15 | 0.472 |
| **An unknown price is 0.2 above the market instead of 0.05** (0.15 is the default) | 0.498 |
| **Delay cost 5 per second** | 0.503 |

The earlier decision, 72 sessions (membership.md), took sessions for the cost. An idle one costs a heartbeat a second. What has to be
bounded is probing, adverts and standing requests. The hashed subset now starts above 256 sites.

Sessions with standbys only within a subset of 32, dialed slowly, were a wrong guess: 0.557 against 0.576 at 128 sites. The
standbys' handshakes then ran for seconds beside full uplinks.

A high delay cost loses 0.6 points on `rehearsal`, so it now grows with the root of the neighbours per advertising neighbour, and
the cost of a move with that ratio itself. Neither changes a space of up to 17 sites.

## 2. After a takeover, every frame arrived just in time for the first site alone

The successor resends up to four ticks on an uplink that is 95% full. A deep subtree's target is 0 to 60 ms, which none of these
frames can meet, so the scheduler ordered them by deadline. For over a second each frame reached the first site after 230 to
280 ms. The 200 sites below it got nothing, declared their parents failed, and all asked the source. Its answers then took a
third of its uplink, and the first copies displaced each other.

| Change, at 64 sites with the crash | `view_quality` |
| --- | --- |
| None | 0.687 |
| **A stale frame gives way to its queued successor**, from 30% of the span between target and deadline | 0.705 |
| **From 10%** | 0.714 |
| A late frame is only worth less when the scheduler chooses a victim | within noise, with or without the above |
| A stalled holder tells its children to wait, so that only the top of a subtree moves | -0.003 to -0.004, also on `gateway_crash`: the frames were late, not absent |

At 256 sites the source's viewers now get two thirds of their frames from the third tick after the crash, against a tenth to
a quarter for two seconds. On `gateway_crash` and `rehearsal` quality is unchanged.

These went in with it. None is outside the noise by itself at 64 sites; each removes something that the trace showed at 256.

| Seen | Change |
| --- | --- |
| 690 requests stood at the source | A site remembers a distant site's price, and does not stand there at over 8 times its value. At 3 times, sites no longer got referrals for moderately popular streams. |
| 120 kB of MTU probes and first messages left ahead of the successor's frames | Packets that nothing waits for share 10% of the uplink. |
| The successor admitted one copy too many | It inherits the control rate. |
| Two sites that asked each other counted each other's value, up to 200 | A child in a level conflict adds at most 1, and no target. |
| A relay quoted its upstream price without its own | It adds its waiting bid. |

## 3. A displaced stream was reported `unreachable`

While a gateway looked for a new parent, viewers had no reason from it and assumed a failed path. That was half of all
refusals, it was untrue, and a view with five streams refused for bandwidth and one such stream counts as lost in the crash.
The state `rejoining` now travels down the subtree. Viewers wait for such a stream as for any join, and blame bandwidth.

## Also tried

| Change | Result |
| --- | --- |
| **Adverts say whether a copy is speculative or of low value**, and joins count 200 or 80 ms more for it | +0.001 to +0.002 on each of `spin_storm`, `gateway_crash` and `rehearsal` (8 seeds); near the noise, but of the same sign in all five comparisons at 8 sites |
| Referrals accumulate, up to 16 | 0 at 64 sites; 0.629 against 0.667 at 256 (seed 12), because old ones are wrong |
| 8 referrals instead of 4 | 0 |
| The first copy also bids the surplus of the waiting requests | 0 |
| An incumbent's advantage of 30% | +0.001 at 64 sites, and rank 4 could no longer displace rank 5 |

One of the 80 random networks of the test for trees at rest failed after these changes. A standing request raised its parent's
prices and so moved for ever. Each such move now doubles the gain that the next one needs. Of 1,000 networks, 4 still change an
edge more than 6 s after the last demand, as many as before.

## Result

The whole `festival_256` in the simulator. Seeds 21 to 23 ran just before the damping of standing requests, the others at 8ffc921.
No seed here was used for tuning, and no run had a violation. The old code scored 0.616 on seed 1, with one.

| Seed | `view_quality` | Of the bound | `switch_ms` p99 | Control, Mbps of both gateways: median, busiest site |
| --- | --- | --- | --- | --- |
| 1 | 0.668 | 0.91 | 814 | 1.7, 2.9 |
| 901 | 0.693 | 0.92 | 923 | 1.7, 2.7 |
| 21, 22, 23 | 0.658, 0.667, 0.651 | | 1,047, 781, 1,176 | 1.7, 2.9 to 3.2 |

In seeds 21 to 23, one of 18,000 view changes would have missed the recovery, had a crash come right after it. So a violation at
this size is now rare, not impossible.

At 8 sites nothing was lost (six seeds, simulator, b44a175 against 8ffc921): `spin_storm` 0.881 and 0.881, with 3.0% and 2.3% of
views refused; `gateway_crash` 0.884 and 0.886, with 6.3% and 4.6%.

## What bounds the switch time

At 64 sites `switch_ms` p99 is 410 to 1,090 ms by seed. Of about 1,480 switches, 25 to 62 joins of a top rank take over 450 ms
(seeds 11 to 13). About a third of a sample of them ask a distant source, are refused, and ask the distant holder that it names: two
round trips of 250 to 330 ms. The source could pass the request on and save one. That was not built, since the other two thirds
would still exceed 1%: they wait for a source whose uplink holds fewer copies than it has requested cameras, or for trees that the
crash shook.
