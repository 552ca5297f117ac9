# Handshakes at a full listener

## Problem

TLS handshakes run on the loops that send the frames, in their spare time. A loop without any ran one step in 3 ms, and a connection
has three steps. So a full core answered about 110 connections a second, in order of arrival. Refused spectators' retries filled
that queue, and newcomers and health checks waited behind them for seconds.

All figures are from a 2.1 GHz Xeon virtual machine whose other cores were busy, with one core for the edge or gateway.

## What a connection costs

| Part | Least time, by `openssl speed` | Measured |
| --- | --- | --- |
| TLS handshake: two X25519 operations and one ECDSA P-256 signature | 107 µs | 214 µs, the best of 2,000 in memory |
| The ticket's ECDSA check | 85 µs | About a third of the handshake in a profile |
| A refusal, from `accept` to `close` | 107 µs | About 450 µs: OpenSSL 55%, libc 19%, the kernel 16%, viewcast 8% |

875 joins on a core therefore need at least 0.17 s. They cannot be made much cheaper from outside OpenSSL 3.0:

| Tried on the handshake in memory | Result |
| --- | --- |
| `SSL_MODE_NO_AUTO_CHAIN`, no session cache, one signature algorithm, or keeping the buffers | 213 to 217 µs: no gain |
| An `OSSL_LIB_CTX` for each of 6 threads, against shared locks | No gain: a mean first step of 250 and 295 µs, against 231 and 272 |
| No key log callback, for which OpenSSL formats every secret | 200 to 205 µs. `RecordWriter` needs the callback |

Session tickets were off already. Sockets now inherit two options from the listener, which saves two system calls, and was not measured.
Threads for handshakes were not tried: an edge has a loop on every core, so they would get the same spare time.

## Decision

Order the handshakes, and give them a share of the time instead of a number of steps.

A request is readable only after its handshake. But health checks and retries both come from an address that the listener has
seen, so `ClientHistory` remembers each address's last request for one to two minutes.

| Order | Steps | Share of a loop without spare time |
| --- | --- | --- |
| 1 | Later steps of any connection; then the listener's own machine; then addresses that asked for `/healthz` or had the operator's token | Up to a third, at once |
| 2 | Newcomers | Up to a third, after 250 ms of waiting for spare time |
| 3 | Addresses whose last WebSocket was refused | Up to a twentieth |

That time counts as busy, since a loop with late frames would otherwise seem to have room. Admission subtracts it only from a viewer's cost.

With the order and a fifth of the time, and still the old admission, `/healthz` from another address fell from a median of 2,358 ms to 18 ms.
But the faster joins overfilled that admission: of 4,500 spectators, 2,391 were served instead of 3,254. The two changes belong together.

The share was chosen with 525 newcomers a second, 6,000 in all, and a wait of 100 ms. Three alternating runs each:

| Share | Served or told why, p95 | Frame latency, p99 | Served |
| --- | --- | --- | --- |
| A fifth | 7.9, 6.7, 6.5 s | 98, 110, 99 ms | 2,640; 3,005; 2,956 |
| A third | 2.3, 1.9, 2.1 s | 132, 111, 87 ms | 2,823; 3,485; 2,676 |

One run with a third had about 1,000 statuses with `no_frames` or `site_down`. The wait was then raised to 250 ms, and that was not measured by itself.

## Results

Three alternating runs each. *Before* is a2331990. *After* also has the admission by expected cost, and the paced retries.

| Load | Figure | Before | After |
| --- | --- | --- | --- |
| 5,800 spectators, of whom 4,060 join in 10 s | `/healthz` from another address, p95 | Timeouts of 5 s | 30, 25, 27 ms |
| | Served or told why, p95 | Over 7 s; 1,056 to 1,976 had no response | 0.4, 0.6, 0.4 s; the longest 0.66 s |
| | Served | 2,843; 2,860; 2,391 | 3,340; 3,374; 3,307 |
| 1,000 browsers join a site at once | Served or told why, p95 | 0.5, 0.6, 0.8 s | 0.6, 0.5, 0.4 s |
| 4,000 join a single gateway at once, two runs | The same | Over 7.5 s; 96 and 148 had no response | 5.8, 4.8 s |

One run before had a late answer to a view change, and no run after had a violation. When 875 join a core within 1 s, the first instant's p95 was 0.1 to 0.7 s
before and 0.1 to 0.6 s with a fifth, in seven runs each. The host's load explains that spread. With two cores for the edge, the three cores of the load generator were the limit.

## What remains

- A full core answers at most about 500 newcomers a second. A larger burst at a full edge waits, in order of arrival.
- A health check's first request in two minutes waits like a newcomer's.
- Behind a proxy that passes TLS through, all clients have one address, so the order is arbitrary.
