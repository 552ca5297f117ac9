# Browsers on home lines

All figures are from the modelled links of `tests/core/last_hop`: one FIFO without a limit, and no TCP. No radio was tested. Each
browser requests four streams of 0.15 and 0.6 Mbps from an edge, with a deadline of 600 ms.

## Wi-Fi and mobile lines

| Line, 12 seeds of 60 s | Layer 0 | Upper layers | Longest gap |
| --- | --- | --- | --- |
| Wi-Fi: 8 to 60 Mbps, drawn every 500 ms; a stall of 200 ms every 5 s | 99.9 to 100% | 100% | 265 ms |
| Mobile: 5 to 25 Mbps for 1 to 4 s, and 1 to 2.5 Mbps in 15% of those periods; a stall every 20 s | 99.1 to 100% | 45 to 87% | 404 ms |

The stalls themselves are the gaps, so these lines need no unreliable channel either. After a dip, upper layers return only with
the next probe.

## Several browsers behind one line

**Problem.** With two or three browsers on 1.5 to 8 Mbps, 14 of 20 cases had a gap of over 500 ms, and in one all three were blank for
18 s. Each session's model took the others' bytes for a longer route. It kept sending until the round trip exceeded the deadline, and a
frame that is late on an idle link is no reason to lower the budget.

| Option | Result |
| --- | --- |
| The server groups sessions by address, under one `SharedLimit` | Not built. One household's browsers are on different cores and edges, and one address may be a whole carrier's |
| Each session yields its last claim when its round trip keeps growing: upper layers at 60 ms of queue, layer 0 at 180 ms (chosen) | No gap over 210 ms in the 20 cases. On lines of 2.5 Mbps and more, 39 of 40 browsers had over 99% of layer 0, and the other 91% |
| The same, with a threshold that falls with each further claim | Upper layers are divided more evenly, but nine of those 40 browsers lost 4 to 25% of layer 0, because the thresholds lie closer together than the round trip's filter can resolve |

**Cost and limits.** The line is used less: three browsers on 4 Mbps got 0 to 1.2 upper layers in all, where 2.0 had passed with
gaps. Upper layers are not divided evenly, so one browser may have four and another none. Where layer 0 alone exceeds the line,
the browsers had 1.0 to 3.7 streams.
