# Off the air

Release 0.5.0 replaced this design: see [off-the-air-by-default.md](off-the-air-by-default.md).

**Problem.** A confirmed `air off` must hold through failovers, power cuts and old disks, with no setting.

## The first design, and why it leaked

Release 0.2.0 stored nothing, started off the air, and needed every sibling's confirmation. That was opt-in, so by default a
power cut put a studio on the air. It had rejected disks (an old one cannot know that it is old) and other sites as witnesses
(a partitioned site has not heard the command). Both objections fall once the gateway asks the very site to which it is about to send.

It also ordered commands by the wall clock at which they were read. An `on` that had waited in a paused gateway therefore won over
a later `off`: 4,000 frames and messages leaked.

## Order

| Option | Verdict |
| --- | --- |
| Stamp the request with the client's wall clock | A wrong clock or a request without a stamp leaks |
| Counters, with `off` winning ties | A gateway with an empty disk issues an `off` below an old `on` |
| **An `on` ends only the `off` commands that it has seen (chosen)** | No clock. It costs a record for each process that took an `off`; the last 64 are kept |

A model test compares the ledger with sets of seen and ended commands. A request can also be stale before the gateway reads it, so
the endpoint refuses an `on` whose client has gone, that is older than 1 s by the kernel's receive time, or that predates an `off`.

`starts_off_air` keeps its meaning through a second state that only running siblings share. Storing it would have put a studio on
the air each morning that had relied on the opposite.

## Confirmation by sites

With a paused sibling, the connected sites confirm instead. That sibling may resume and send before it hears of the command, so each
site that has confirmed discards those frames. The price is in the tests: this second defence hid faults of the first.

The first fault search looked only at viewers' histories. It passed 8,000 schedules, and also found none of four planted bugs in
300. With a power cut in each schedule and a check of the gateway's own state:

| Planted bug | Schedules of 150 that fail |
| --- | --- |
| The peers' copies are ignored | 13 |
| The disk is ignored | 27 |
| Neither sender nor receiver enforces | 121 |

Sending before the peer has answered, and a receiver that does not discard, were not planted again, since each covers the other.

Of 6,000 fresh schedules none leaked. In one, the restarted studio had no link for 5 s, because its peer distrusts a round trip that
is longer than a recent one. Its old disks said "on", and it sent nothing. The check of the state now needs a link, as the promise does.
Another 4,000 then passed.

A review with real 0.2.0 gateways found a leak in a mixed site. An `off` reached the volatile state only if the older sibling was
connected during the command, so one that returned later took an `on`. It is now copied there whenever such a sibling is connected.

## Viewers outside the studio

| Rule for "inside" | Verdict |
| --- | --- |
| A private address | A VPN or an SSH tunnel passes |
| The gateway's subnet | The studio's Wi-Fi is usually another one |
| A setting only | Not safe by default |
| **A private or adjacent address, and a least round trip of at most 10 ms (chosen)** | The limit is a judgement. Wi-Fi with bursts every 5 to 30 ms stayed inside, and a private address 30 ms away was outside |

Outside viewers could bid in the uplink's auction, but a path's kind is fixed at the handshake, before its delay is known. They
have a budget beside the auction instead, and their bytes are charged to the uplink's pacer. On a kernel network with a
45 Mbps uplink, two studios and a guest each watch four streams of 8 Mbps in three layers. Mean layers per frame:

| | Studios without the guest | Studios | Guest |
| --- | --- | --- | --- |
| 0.2.0, one run | 3.0 | 2.0 | 2.6 |
| With the budget, two runs | 3.0 | 3.0 | 1.0 |
| A later commit, one run | not run | 2.8 and 2.6 | 1.2 |
| With source routing, one run | 3.0 | 3.0 | 1.8 |

With 80 Mbps the guest gets 1.9, and with 200 Mbps 3.0. After a restart of both gateways while off the air, the Wi-Fi viewer lost
about 2 s more of its own studio than of another, probably until its round trip was proved.
