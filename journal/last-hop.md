# One last hop for browsers

## Problem

In 0.4.0 a browser was a loopback client inside the gateway, with a thread, a UDP socket, a TLS handshake and a
`Transport`. A frame was copied four times and enciphered three times for each browser. A gateway served 64 browsers at
0.17 Gbit per CPU-second. On a slow link, a window and a frame limiter dropped single frames, so dancers blinked, and
audio waited behind whole frames in TCP.

## Structure

`core/last_hop` is one sans-I/O object for each event loop. Gateways and edges feed it the same inputs.

- A frame is serialized once. Its record has the server's times, and each message's header has the offset of the
  viewer's clock, so nothing in the record depends on the viewer.
- A session has no queue of frames, only a cursor into each track's log. The frame path allocates nothing and counts no
  reference for a session, and `air off` withdraws what is queued by one comparison at the moment of sending.
- An instant is one message. The early frames wait for the slowest stream, which the viewer must wait for too.

Three ways to attach it to a gateway were considered.

| Option | Why not, or why |
| --- | --- |
| One in-process peer for each browser | It keeps every behaviour for free, and also the gateway's cost for each viewer and view change |
| A loopback session for each credential | A gateway that serves only guests has no viewer credential, and each guest's link would cost a copy again |
| Two in-process peers, one inside and one outside (chosen) | Roles, clocks, layouts and tracks reach them unchanged. Whatever only the inside one may get is marked private, so the rule stays in `AccessControl` |

## Slow links

The viewer returns a token with the time at which it read the message. From those times the sender keeps a model of one
queue, paces by it, and cuts frames into parts of about 8 to 25 ms so that audio passes between them. Admission is
separate from pacing: it refuses whole layers, so what remains is steady.

What failed on the modelled links of `tests/core/last_hop`:

| Attempt | Result | Change |
| --- | --- | --- |
| Resume at full rate after one late acknowledgment, as after a stall | A second burst of 205 kB entered a 1.2 Mbps link, and the first picture came after 3.3 s | Pace at the slow sample's rate until the next sample decides: 1.6 s |
| Trust the rate of bursts | A token bucket measures 175 Mbps at 1.2 Mbps | After any reduction, pace at most 1.25 times the sustained rate |
| Probe at 1.5 times the rate from the start | Latency rose by 125 ms, and the third dancer missed an instant in each probe | 1.25 for two phases, and no padding while the measured queue is long |
| Learn the base delay only when the model is idle | After a route grew by 130 ms, the model never was, and a 100 Mbps link fell to 2.7 Mbps | An empty message at least every 50 ms while pacing |
| Admit 80% of the link | With two Opus tracks, three streams of 0.24 Mbps fitted 1.2 Mbps in two runs of three | 88% |

Probing with the refused layer itself was rejected without a trial: each failed probe would show a dancer for a moment,
change the demand upstream and request a key frame. Padding shows nothing.

With real Chromium behind a kernel token bucket of 1.2 Mbps (`slow_browser_with_sound_is_steady`),
all three studios were in 150 of 150 instants, and all audio arrived. 0.4.0 gave 81 instants and 79% of the audio.

## Loss

Chromium watched 3 Mbps over real TCP with 1% loss each way and a deadline of 600 ms, for 40 s in each run. No run had a
gap over 500 ms or lost audio, so head-of-line blocking does not justify an unreliable channel. The congestion control
decides how many layers arrive.

| Round trip | CUBIC: layer 0, upper layer | BBR: both |
| --- | --- | --- |
| 20 ms | 100%, 100% | not run |
| 40 ms | 100%, 44% | 100% |
| 80 ms | 95%, 4% | 100% |

## Acknowledgments against dips

An acknowledgment costs the server about a third of an instant, but a dip is unnoticed until one is overdue. With one
for every fourth instant, a fall from 20 Mbps to 1.5 Mbps still leaves gaps under 500 ms at a deadline of 600 ms. A fall
to 0.8 Mbps leaves 0.6 to 1.1 s in three of four phases. So a link that has once been full is acknowledged every second
instant, which keeps that gap under 700 ms.

## CPU time

A viewer of 3 Mbps has an instant of 25 kB. Its floor is about 4 us of AES-GCM, 2.5 us for the copy into the kernel and
an estimated 5 us for one system call and TCP: about 12 us, or 17 Gbit per CPU-second. On loopback the sender also runs the
receiver's TCP and wakes it. An edge with 600 viewers on a busy machine took 57 us, half of it in the kernel, and about 8% in
this module.

A gateway with 250 browsers in Node over TLS, on idle cores, three runs each, with all frames and no violation:

| | Gbit per CPU-second | Cores: gateway's thread, HTTP thread |
| --- | --- | --- |
| 0.4.0, with its limit of 64 browsers, on another machine | 0.17 | |
| First version | 2.51 to 2.70 | 0.08, 0.20 |
| With the three changes below | 2.76 to 3.06 | 0.06, 0.21 |

| Change | Gain |
| --- | --- |
| Outside browsers share one bid, whose weights reach the forest every 100 ms | The gateway's thread fell from 0.083 to 0.056 cores |
| A session waits for the one track that probably completes its batch, and is not examined for each frame | `make_schedule` fell from 6.9% to 3.5% of an edge's profile |
| An acknowledgment for every fourth instant where time allows | Not measured by itself. It did not show on the gateway, whose deadline of 300 ms allows every third |

At this size wakeups dominate: the HTTP thread sleeps between most acknowledgments.

With 800 browsers that joined at once from one address, 2 to 57% of the frames arrived, joins took over 14 s, and the standby
took over in four of six runs. The limit of 100 requests a second refused most upgrades after their TLS handshake, and the
retries came in waves. Viewers with the token are now exempt, and retries have jitter. Three runs each after that change, on a host that withheld some
CPU time:

| Browsers that join at once | Frames | Gbit per CPU-second | Join, p99 | Gap after a kill, p99 | Takeovers |
| --- | --- | --- | --- | --- | --- |
| 750 | 100%, 100%, 96% | 3.3, 3.8, 2.9 | 6 to 10 s | 310 to 415 ms | 1 in one run |
| 1,100 | 74%, 52%, 98% | 2.0, 1.1, 3.2 | 10 to 15 s | 0.4 to 1.7 s | 0 |

No promise was violated. [browser-bursts.md](browser-bursts.md) explains the slow joins, and the `no_frames` that browsers read meanwhile.

The first CPU controller cut in proportion to the load above 0.92. Dropping every upper layer saves only about a quarter
of the time, so it fell to layer 0 in a burst of joins and needed 8 s to return. It now cuts only after three samples
without idle time, and grows by a tenth in each sample.

## Selecting an edge

[edge-failover.md](edge-failover.md) explains why a browser keeps a second, idle connection. Racing several edges at the start would
multiply the handshakes of a burst of joins, so trials follow 1 to 6 s after the join.
