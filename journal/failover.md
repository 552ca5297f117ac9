# Failover inside a site

## Problem

An acknowledged view must survive a silent crash, with detection within 60 ms, on machines where a sleeping thread was
seen to wake 11 ms late. A graceful stop should lose no frame.

## Decisions

**No quorum.** Two gateways cannot form one that survives a crash. Frames are merged by identity and clients follow the
highest term, so two active gateways only waste bandwidth. We accept false takeovers and make them cheap. We built no
alternative.

**Silence counts only while the observer runs.** A poll adds at most 12 ms to a sibling's silence, however late it is. A
grace period after a detected stall would need a stall threshold and a second timer; the cap needs neither. Eight pairs of
real gateways ran 45 s on 22 cores at a load average of 28, with no takeover.

**Terms in every tree message.** The transport does not resend an unchanged state value, and roles and messages arrive in
any order. A session therefore keeps each topic's newest value, and a link replays it. Without both terms in the envelope, a
gateway that steps down and takes over again would replay state from its earlier term. It costs 3 bytes a message.

**Terms are not durable.** A site that loses all its gateways restarts at term 1, while peers hold a dead session with a
higher term for 10 s. Peers and clients therefore weigh liveness before the term.

**Resending.** A parent resends only frames completed after the old gateway was last heard, less a round trip and a frame
period; after a handover it resends none. With spare capacity and 30 ms links, no viewer misses a frame in a crash of
source, relay or receiver.

## What failed

*The first handover lost frames on a full uplink.* Unit tests and the first simulated runs showed no loss. On real
processes one stop lost about 290 frames over a second, and the uplink dropped 132 packets. The predecessor was draining its
backlog at the full rate while the successor started at the full rate; the loss then raised FEC and overloaded the uplink
further. Now each reports its uplink bytes to the other, whose pacer counts them. Frames missed in 8 stops of a source with
a full 200 Mbps uplink, where a 22 s run without faults missed 3:

| | separate pacing | joint pacing |
| --- | --- | --- |
| simulator, seed 1 | 352 | 18 |
| simulator, seed 2 | 15 | 9 |
| real processes | 121 | 6 |

We considered holding the successor's frames until the backlog has drained; that does not help a relay, which
receives on both gateways for a round trip.

*A graceful stop still evicted streams.* The audit saw ranks 4 and 5 refused for up to 7.4 s, and six frames of ranks 1 and 2
lost. We suspected the wire overhead, the joint pacing and resent frames. The simulator's timeline showed the eviction 20 ms
after the takeover, before any of them could act: the successor's size meter was empty, so it took each stream's rate from
its first frame, which is 10% off, and several times off with inter-frame coding. Relays admit by the source's figure, so
they evicted too. The table counts frames missed in 96 stops on the audit's four sites (12 seeds, half with 0.02% loss), of
streams that had missed none in the 1.5 s before:

| | ranks 1 and 2 | ranks 3 to 6 | stops without a miss |
| --- | --- | --- | --- |
| before | 11 | 494 | 74 |
| frame sizes replicated | 5 | 6 | 89 |
| also the wire overhead, the loss bursts and the packets since the last loss | 5 | 3 | 92 |

What remains is the background of random loss and moves: on 12 other lossy seeds 11 of 96 stops had a miss, and 14 of the same
96 windows without any stop. Without random loss, 128 of 128 stops missed nothing. The second step matters where the uplink
has under 2% to spare, because a new path assumes one loss in 5,000 packets and adds parity: its regression test misses 147
frames without it. We did not replicate the MTU, whose first round trip at 1,280 bytes costs 0.6%, nor refused requests; 1 of 192 stops
visibly rearranged trees.

*Joint pacing starved the predecessor.* Each gateway paced for the other, and whichever reached its send time first kept the
uplink. On a 96% full uplink the predecessor's last frame missed its deadline behind newer ones (1 of 28 stops). Now only the
successor yields (0 of 80), at the price of up to 10 ms more queue for a moment.

*Two more causes need scheduling delays.* On a loaded machine the audit's seed 3 still lost 33 frames of rank 2, and a site
swapped two streams at its takeover; we inferred that its bids had lost their flap counts, and replicate them now. With stalls
of up to 12 ms in the simulator, one successor raised its uplink estimate from 120 to 265 Mbps. A late report of the
predecessor's bytes puts a queue into the log where there was none, so samples from a drain are now discarded. With stalls
of up to 14 ms, 195 of 256 stops missed nothing before these two changes and 200 after, against 204 of the same windows
without a stop. Replicating fallback prices as well gained nothing.

*A restarted standby overflowed the uplink.* On 64 sites and a 20 Mbps uplink, its 126 handshakes halved the active gateway's
estimate, and the site's delivered frames per tick fell from 1,300 to 62. Slowing the dials alone prolonged the unaccounted
overload. A standby now limits its handshakes in both directions to 15% of the uplink, and reports all its bytes as a draining
gateway does: the estimate stays, and the worst tick has 564 frames. The reports replaced a fixed reserve of 700 bit/s per
path, and the guess that a standby's handshakes equal the active gateway's.

*False `offline`.* The fault search cut a site's gateways apart. The cameras followed one, and the other told remote sites
that they were offline. A camera that is heard is now never offline while a sibling is unheard.

*False `unsynchronized` after takeovers* looked like a fault of the capture grid. Comparing translated with true capture
times showed errors of up to 30 ms, growing by 1 ms a second: the peer clock had learned a skew from a standing queue.

## Crashes of a hot source

The changes above did not help `crashes` of docs/failover.md (simulator, four seeds): 0.915 before them, and 0.914 with the
replicated rates, path seeds and mirrored requests. It then fell to 0.904 in three steps of 0.3 to 0.4 points, nearly all
in the second after each crash. The first step holds the clock error bound and the pacing for late wake-ups, the second the
standby's reports, the third the flap counts. Each is near the noise, and we did not isolate them.

## What bounds `blank_ms` in a storm

Most gaps over 500 ms were joins whose request or answer was on its way to the gateway that crashed. The neighbour sent it
again only after the successor's announcement. `gateway_crash` in the simulator, means over 8 seeds:

| | longest gap | p95 of the viewers' longest gaps | refused views | `view_quality` |
| --- | --- | --- | --- | --- |
| before | 609 ms | 502 ms | 6.8% | 0.884 |
| urgent requests and answers mirrored to the standby (chosen) | 511 ms | 433 ms | 5.6% | 0.883 |
| neighbours' offers and adverts replicated to the standby | 567 ms | 502 ms | 6.9% | 0.885 |
| both | 544 ms | 456 ms | 5.6% | 0.883 |

Mirroring adds 11% to the control bytes of 8 sites. We expected more of the adverts, since a successor joins blindly for a
round trip; they gained nothing beyond the noise, and were removed. Waking the standby at the timeout itself, not at its next
poll, saves up to 10 ms.

Three or four of the eight seeds still exceed 500 ms, depending on the commit. A receiver that crashes just before the first frame
of a long join pays the round trip twice. Sending each stream to the standby too would remove that, at twice the downlink.

## A standby's clocks

`bench/gateway/count_stop_losses.py` reproduced the audit's open finding 7: the first frames through a successor reached the
viewers and were left out of their instants. Their clock error was 11.5 ms, and 2.4 ms two ticks later. The standby's
few heartbeats had all waited behind frames on full uplinks. It now pings, with at most 0.5% of the uplink, until its bound is within 1 ms of the active
gateway's, and is caught up only then. Frames lost in 48 stops on full uplinks, and stops without a loss:

| | whole streams | inter-coded |
| --- | --- | --- |
| before | 55; 38 | 503; 26 |
| after | 7; 47 | 192; 35 |
| after, the same windows without stops | 2; 47 | 0; 48 |

Playout also changed between the first two rows. Inter-coded tracks still lose a frame, and with it their chain, in one stop of
three or four, up to 0.6 s after it.

Two causes showed on uplinks that are 98 to 99% full. The successor guessed its pacing rate from the net capacity and its own control
rate, and paced above the line; the exact rates are replicated now. And a stop adds a few milliseconds of bytes to a backlog that drains at 1%, so
the backlog meter evicts a copy, or a frame misses its deadline by under 10 ms. Frames lost in 32 stops, and stops with a loss:

| | inter-coded | layered |
| --- | --- | --- |
| before | 235; 16 | 261; 17 |
| exact rates | 194; 15 | 278; 17 |
| also the later send order, forest and 2 s drain time (chosen) | 82; 6 | 70; 3 |
| chosen, and a backlog that excludes one key frame | 72; 6 | 76; 3 |
| chosen, and less parity behind a backlog (24 stops) | 108; 7 | 30; 2 |

The last two trade evictions for late frames. No loss at all needs spare uplink.

## Very thin uplinks

On `thin_festival` at a rate scale of 0.02, one viewer of 1,000 misses the 1 s recovery. The successor sends its state to 63 sites
through a 4 Mbps uplink, and its frames reach that viewer with a clock error of 25 ms. Starting the links' probes in turn, at 10% of
the uplink, did not help, and was removed: the successor had sent ten times as many bytes of control as of probes.

Later builds also showed 12 late frames and 16 wrong synchronization claims there. Limiting the active gateway's handshakes to 40% of the
uplink, and a standby's to 20%, removed them in two runs, and raised `view_quality` from 0.223 to 0.250. We infer that sessions had
opened behind the handshakes' standing queue. Two to four viewers still miss the recovery. Those that we traced had just changed to a
view of an overloaded site, or had clock errors of 20 to 50 ms from queues that unpaced control traffic scatters.

## Repeated faults of a hot source, in 0.2.0

The scenarios of `bench/gateway/make_scenarios.py`, in the simulator: `hot_studio` with constant views and 8 faults in 30 s.

| scenario | `view_quality` | longest `blank_ms` |
| --- | --- | --- |
| `steady` | 0.940 | 162 |
| `stops` | 0.941 | 173 |
| `crashes` | 0.898 | 266 |

In `crowd`, on the testbed with 10 AMD EPYC cores, one gateway served 100 viewers with six 15 Mbps streams each, on 0.64 cores
and 48 MB, at a `view_quality` of 0.999.

## Graceful stops, again

Stops with a lost frame in the scenarios of `bench/gateway/count_stop_losses.py`, whose uplinks are full.

- **Source routing broke nearly every layered stop.** A successor planned after 100 ms, when its distant neighbours' requests had not
  arrived, and dropped them from every tree. It now keeps its predecessor's routes until each neighbour has answered: 1 of 40 stops lost a frame.
- **A successor's first auction differed from its predecessor's last.** It had no quotes, so its market price was 0, and a pooled bid won. Quotes and
  exact change counts are replicated now. We did not measure this by itself.
- **Single-layer inter-coded tracks** still lose a frame in 7 of 80 stops. In the cases that we traced, a few milliseconds of further backlog on an uplink with 1% to spare evicted a copy.
  Headroom reduces that, and costs 1.4 to 2.3 points of quality all the time (flash-crowd.md).

## The blank after a crash in a join

`scenarios/gateway_crash.json`, 13 s at a rate scale of 0.1, 18 runs. The longest blank is a join whose receiver crashes just before the first frame.

| | mean of the longest blank | runs over 500 ms |
| --- | --- | --- |
| before | 461 ms | 4 |
| the parent resends its newest frame first (removed) | 490 ms | 8 |
| **the blank limit counts a later tick's frame** | 438 ms | 2 |
| **also only a frame that rank order lets out, and the previous view does not catch up** | 436 ms | 0 |

We had blamed the resent backlog. The time was lost in the viewer, where the previous view used up the ticks for which the new view's frames then arrived.

## Why a successor on a 1.6 Mbps uplink is slow

In `thin_festival` (seed 11, rate scale 0.02) one viewer of 1,000 misses the recovery. Control packets get a third of the uplink, and each
peer's turn carries the successor's claim together with its whole state, so the last of 63 sites learned of the takeover after 1.05 s. A
request that waits that long times out, and its parent is avoided for 2 s.

We sent the claims first, unpaced. In a star of 24 sites on 1 Mbps, 16 sites then followed within 100 ms instead of 620. But `thin_festival`
had two misses instead of one, presumably because the requests still wait, so we removed it. Untried: turns first for the neighbours in use,
and the other neighbours' state spread over seconds.
