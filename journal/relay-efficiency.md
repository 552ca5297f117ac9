# Relay efficiency

## Problem

The targets are twice Zenoh's output per CPU-second, and a quarter of a core per gateway in `rehearsal`. The first
measurement gave 6.0 and 10.3 Gbit per CPU-second at fan-out 1 and 4, and 0.38 cores. The machine was shared: the same
AES-GCM call took 93 ns or 158 ns from one second to the next, so only alternating runs are compared below.

## A wrong first baseline

Zenoh first scored 17.3 at fan-out 4. Its profile showed 0.1% in AES. Version 1.7 moves large payloads between processes
of one machine through shared memory by default, and TLS carried only references. With that off it scores 6.2 to 7.4, with
26% in AES.

## Changes, each by itself

| change | gain |
| --- | --- |
| ipsec-mb instead of OpenSSL 3.0's AES-GCM | 135 against 942 ns per 1,451 bytes |
| `memmove` instead of `std::ranges::copy`, which libstdc++ 12 compiles to a loop on spans; the nonce by words | 6.0 to 6.4 at fan-out 1, 10.3 to 11.1 at 4 (single runs) |
| The nonce in one 16-byte store | 17 ns per packet. An 8-byte load across two stores had taken 7% of the relay's samples |
| Wakeup batching, 2 ms | 6.4 to 7.4 at fan-out 1, 11.0 to 12.6 at 4 |
| Link-time optimization, left off because it slows every link | About 8% (5 pairs: -3%, 17%, 12%, 1%, 16%) |
| Header and body through GCM's init, update and finalize, without a copy | A loss: 181 ns, against 27 + 135 for a copy and one call |

### Wakeup batching

In `rehearsal` a gateway made 5,000 turns a second, and 22% of its samples were in switching and waking tasks. One run
each, 12 s:

| interval | busiest gateway, cores | all gateways | `view_quality` | latency p50 |
| --- | --- | --- | --- | --- |
| none | 0.38 | 2.84 | 0.855 | 236 ms |
| 1 ms | 0.27 | 2.14 | 0.862 | 233 ms |
| 2 ms | 0.23 | 1.84 | 0.854 | 240 ms |

2 ms is the first that meets the target. A token bucket of 64 turns keeps an idle hop immediate. In the relay job at
fan-out 4, batching at the relay alone gained nothing: on loopback the sender pays for waking each receiver, once per
train. The gain there comes from the receivers batching too.

## Sealing once at the source

Sealing a payload once would leave each hop only authentication. Both designs were approximated by patching the cipher
call. Three alternating runs, in Gbit per CPU-second:

| per hop | fan-out 1 | fan-out 4 |
| --- | --- | --- |
| Decrypt and encrypt (kept) | 8.3, 6.5, 6.7 | 13.3, 13.5, 12.3 |
| GMAC over the packet | 6.0, 7.9, 7.6 | 14.9, 14.1, 13.4 |
| Only 16 header bytes protected | 7.9, 8.7, 7.2 | 17.5, 16.7, 16.8 |

GMAC costs 103 ns against 137, because AES and GHASH run on different units, and gains about 6% overall. It needs a key
per stream, distributed to viewers and replaced at each revocation. Protecting only headers gains 26% at fan-out 4, but
a forged or corrupted byte would travel down the whole tree and ruin its frame, where today the packet is dropped and
repaired at the first hop. Per-hop encryption stays.

## What bounds it now

At fan-out 4 the samples are 41% kernel (copies, and allocating, zeroing and freeing pages), 27% AES-GCM, 9% copies into
and out of the frame buffer, and 21% our own code, with no function above 1.5%. Without our own code the relay would reach
about 16, so the target of 13.8 is close to this design's limit; it is missed by 9%. Without GRO, 58% is the kernel's.

## 0.2.0 against 0.1.0

On an idle machine deb000a gave 7.9 Gbit per CPU-second at fan-out 4 against 10.9 for 0.1.0, and 4.6 against 5.3 at
fan-out 1. On a loaded machine only about 3% of that 28% could be reproduced. The rest is unexplained. A second
idle machine, with four runs of 9ff88e3, did not show it either: 8.5 against 8.9 (Zenoh 5.9), and 4.5 against 4.8 (Zenoh 3.6).

Consecutive runs of 0.1.0 that delivered at least 99% ranged from 7.5 to 11.3. Two builds were therefore run at the same
time, with both relays pinned to one core and the other processes on five more, and with 40 streams at fan-out 4:

| ratio of Gbit per CPU-second | pairs | median | range |
| --- | --- | --- | --- |
| 0.1.0 to itself, fan-out 4 | 6 | 1.03 | 0.95-1.07 |
| 0.2.0 to 0.1.0, fan-out 4 | 26 | 0.98 | 0.86-1.08 |
| 0.2.0 to 0.1.0, fan-out 1 | 5 | 0.93 | 0.88-1.05 |
| 0.2.0 with link-time optimization to without, fan-out 4 | 6 | 1.02 | 0.95-1.13 |
| 0.2.0 at `-O2` to `-O3`, fan-out 4 | 4 | 0.97 | 0.86-1.02 |

In 8 profiled pairs the new relay had 3.8% more samples: the same number in the kernel, and 12% more in our own code.

| added work | share of the relay's samples |
| --- | --- |
| Charging each packet to virtual queues that now model a token bucket | 1.9%, from 0.7% to 1.0% before |
| `DownlinkPolicer::record_packet` | about 0.4% |
| `apply_priorities`, which 0.1.0 inlines into `plan_send_order` | about 0.4% |

Context switches and page faults did not rise. Six of the 26 pairs had a ratio of 0.86 to 0.90; none of them was profiled.
The code is unchanged, since removing any one of these costs would gain about 1% at most.

## An idle relay

From publication to arrival through the relay, over both hops, for 10 s, with release 0.1.0:

| frames | p50 | p99 | command |
| --- | --- | --- | --- |
| 1 kB | 0.44 ms | 0.62 ms | `build/relay_viewcast --streams 1 --fan-out 1 --frame-size 1000 --fps 100 --duration-s 10` |
| 125 kB | 0.66 ms | 0.86 ms | `build/relay_viewcast --streams 1 --fan-out 1 --fps 50 --duration-s 10` |

## Conditions of the comparison

Runs differ by up to 30%. Zenoh has one worker per runtime. The TCP systems keep their offloads. Zenoh's shared memory is off, since it bypasses TLS.

A busy gateway wakes once per 2 ms, which adds 1 ms per hop on average. In this job the receivers do so too, as gateways.
With Linux's default socket buffer limit the interval is 0.17 ms and saves little: raise `net.core.rmem_max` as
`viewcast doctor` advises. On an overloaded machine the interval grows by up to 5 ms, which saves up to a third of the CPU time.
