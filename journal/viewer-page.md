# The viewer page: VR, reloads and bundlers

**VR.** With the socket in a worker, decoding still ran on the page's thread, behind every rendering. Instants a second of 15, on
the emulated headset of `iwer`, with 10 streams and software rendering at about 4 frames a second, on a loaded machine:

| decoding | received | decoded |
| --- | --- | --- |
| in a second worker | 15.0 | 0.5 |
| and on one reused `OffscreenCanvas`, 3 runs | 14.6 to 15.1 | 10.2 to 11.9 |

The worker alone did not help. The figures fit one wait for the page's thread per new canvas. Skipping renderings, as the desktop
page does, was not tried: in a headset it makes the picture judder.

**Reloads.** No page loads from a dead gateway, so a service worker keeps a copy. It asks the gateway first; asking the cache first
would start an old page against an upgraded bridge. Chromium delays a WebSocket by up to 5 s after repeated failures
(`WebSocketPerProcessThrottler`), so the first message now has 8 s instead of the 3 s of silence that end a session.

**Bundlers.** Vite moves a dependency's module away from the `.wasm` file beside it. Embedding the 368 kB core makes the module
521 kB and needs no setting. The example also avoids top-level `await`, which Vite 6's default build target lacks.

## After 0.2.0

- A close-up looked outward from the centre of all stages, so it turned when a site joined. Storing the pose in the address would have
  left a hand-written `stage=` link wrong. The direction now comes from the origin, and depends on no other site.
- Removing every refused stream from the picture at once emptied the stage in one Firefox run of the walk test, on a loaded machine. Only
  `offline` streams leave at once now; the others are held for the second that a failover may take.
- The page's audio buffer shed one sample per message, so 200 ms from a stall would have stayed for 100 s. It now skips what a whole
  second did not need, and is back at its margin within 3 s.

**Firefox.** Playwright drives Debian's Firefox through WebDriver BiDi. Headless Firefox has no WebGL without an X server, and its
`AudioContext` stays suspended without an output device, so the tests use Xvfb and a PulseAudio null sink. They found one fault: a page
that loaded beside a frozen gateway did not reach its sibling at the same IP address in 60 s. That fits Firefox opening one WebSocket per
host at a time, with both attempts timing out together. Timeouts that differ by a second fixed it.
