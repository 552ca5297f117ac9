# Takeovers from gateways that are alive

## Problem

On 65 machines with busy CPUs, `festival_day` had 4 and 5 takeovers that no fault explains, and none with 0.2.0. Overloaded
testbeds swapped roles twice a second.

We first suspected a synchronous write of the air file or the log. Both run on other threads, and no long turn had a voluntary
context switch. We then logged the thread's CPU time for each turn.

| cause | evidence | remedy |
| --- | --- | --- |
| Handshakes | A TLS flight takes 0.8 ms. A turn read 64 of them, or started 126 dials: 50 to 60 ms. Five of the eight replaced gateways had sent no frame yet. 0.2.0 has the same loop | At most 8 handshake steps a turn; the other flights queue |
| Key frame forecasts, new in 0.3.0 | Each new waiter reran all forecasts. The most watched source had consecutive turns of 10 to 22 ms | A cheaper forecast |
| Descheduling | Silences of over 50 ms without CPU time | A timeout that follows the recent stalls |

A time limit in the receive loop would also bound a turn. But a sibling's heartbeats would wait in the socket behind the flights,
and the simulator could not test it.

## The timeout

It is 50 ms plus three times the second longest stall of the last 15 to 30 s, and at most 200 ms. A single pause therefore does
not slow the detection of the next crash. `studio_day` at a rate scale of 0.05 for 14 s, on two cores of a loaded machine, alternating:

| | takeovers | `view_quality` |
| --- | --- | --- |
| 0.2.0 | 135, 116 | 0.147, 0.140 |
| fixed timeout | 305, 379 | 0.041, 0.014 |
| adaptive timeout | 4, 9 | 0.104, 0.065 |

The remaining takeovers were all for reachability. We did not find why quality under such starvation stays below that of 0.2.0.
