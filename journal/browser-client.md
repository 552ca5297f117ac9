# The browser client

## Problem

A browser must keep the four promises and fail over, without a second copy of ranking and playout. It cannot send UDP.

## Where the viewer logic runs

| option | verdict |
| --- | --- |
| A native viewer inside the gateway, which pushes finished instants | Not built. The deadline would be checked before the WebSocket and the page's queue, and the 500 ms timer and the view would die with that gateway. |
| Playout ported to TypeScript | Not built: a second copy of the subtlest code. |
| The whole client, transport and TLS included, in WebAssembly | Not built. It needs OpenSSL in WebAssembly and a private key in the page, and puts loss repair on top of TCP. |
| `ViewerCore` in WebAssembly behind a bridge without viewer logic | Chosen. |

Debian's clang-19 with wasi-libc compiled the core unchanged on the first attempt, to 194 kB with three unused WASI imports,
so Emscripten was not needed. The price is that `wire`, `view`, `playout` and `viewer` may not throw. Compiling all of `base`
broke within ten minutes, when it gained a file reader; its two needed files are now listed by name.

## Clock

A ping and pong would estimate the offset to within half a round trip, but with an error of either sign, and the pong's arrival
time includes however long the page was rendering. Promise 1 needs only a one-sided bound. The browser stamps its
acknowledgments, and the bridge keeps the best lower bound with a 1,000 ppm decay. In the unit test (1 to 20 ms of delay,
±800 ppm) the error stays between -8 and 0 ms. The decay also limits how fast the offset can fall, which protects the 33 ms window.

## A slow page got nothing

The first backpressure was a 4 MiB window of unacknowledged bytes. The first demo looked right, at 15 instants a second. After
a textured floor was added, the page showed no dancer at all, and even the site's own streams were `unreachable`.

Wrong guess: the floor's anisotropic filtering or multisampling. Removing either changed nothing. A first measurement showed
60 frames a second for every variant, and was void: without a gateway the page has no layout and draws nothing.

The cause: with a software GPU a frame takes about 100 ms, and Chromium runs animation frames ahead of other tasks (17 ticks of
a 4 ms timer in 2 s). Messages queued in the renderer. 4 MiB is 3 s of these streams, so every frame was late when it was read.

10 streams of 1.5 Mbps, 1280 × 640, SwiftShader, on a machine with a load average of about 50 on 22 cores:

| change | instants a second |
| --- | --- |
| Textured floor, with and without multisampling | 0, 0 |
| Floor of lines, with and without multisampling | 0, 0 |
| + the bridge holds frames while an acknowledgment is 150 ms overdue | 1 |
| + the page pauses after a slow frame for as long again | 11, 10 (15 without multisampling) |

The pause gains nearly everything. The bridge's rule stays, because it bounds the backlog by time for applications that do not
pause. Running the viewer in a worker was not tried: the instant would still wait for the same thread, after its deadline check.

The points are what the software GPU is slow at: the longest gaps of the page's thread were 190 ms with everything, 167 without the
floor, 89 without reflections and 56 without points. Clipping the faded part of each reflection in the vertex shader took
the demo's frames from about 120 to 70 ms.

## Throughput

The first benchmark gave 4.3 ms of added latency at 60 Mbps and 53 ms at 400, and collapsed above that. It measured Playwright, which
has each WebSocket message of a page copied to it as text. In a shared worker, to which it does not attach, the same code
adds under half of that at 60 Mbps and a fifth at 400, and carries 2 Gbps. The copies in the bridge and in the package were therefore left alone.

## Testing the promises without flaking

The browser's history goes to the same checker as native histories, with stalls recorded from a 4 ms timer and the page's clock
mapped to the host's by a lower bound. The viewer's entry in the scenario is written afterwards from what the page sent, so
a slow start of Chromium is no violation. Three rules depend on the scheduling of other processes, and are opt-in. With them
on, a run at a load average near 40 passed: 239 instants in 16 s, and a longest gap of 154 ms across the kill. The test ends by
relabelling one frame, to show that the check can fail.

Wrong guess: `phase_ms` would put a camera off the grid for the dashboard test. The publisher compensates for a constant
phase, so that case now uses a fixed status document.

## Added latency in 0.2.0

`web_bench`, 4 streams at 15 fps on loopback, against a native viewer. Two runs on an AMD EPYC, with every process on 10 and on 6 cores:

| offered, Mbps | delivered, Mbps | added latency p50, ms | p99, ms |
| --- | --- | --- | --- |
| 60 | 60, 60 | 1.7, 2.0 | 2.5, 3.9 |
| 400 | 400, 400 | 9.4, 9.5 | 29, 21 |
| 1,000 | 1,000, 1,000 | 25, 26 | 44, 50 |
| 2,000 | 1,950, 2,000 | 117, 42 | 275, 144 |
