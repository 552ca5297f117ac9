# An independent check of the last hop

A non-author checked what viewers get from `core/last_hop`, from edges, and from a gateway with a large native audience.
The check and its judgements are model-labelled.

## Method

Two studios, a relay and two edges ran as real processes in a network namespace, 15 ms apart, with the default deadlines.
Each studio had two cameras of two layers at 15 fps. Two cameras were intra-coded, one had an inter-coded upper layer, and
one had two inter-coded layers. Each payload held its true capture time, its number and a known pattern. There was one Opus
track, and each studio had a data track with send times. Every viewer ranked three random streams anew every 1.5 to 4 s.
Some accepted partial frames, and the others required whole ones.

| Viewers | Conditions |
| --- | --- |
| 2 in Chromium, on a studio's gateways | A shared 2 Mbps token bucket; 3% loss; a gateway killed, paused and stopped; the other studio killed |
| 2 in Chromium and 3 native, on edges | The same bucket for the browsers; 3% loss; an edge, and then the origin, killed, paused and drained |
| 4 in Chromium and 6 native, on edges | No periodic key frames, and a view change every 6 to 9 s |
| 110 native, outside, on the relay's gateways | 3% loss; a gateway killed, paused and stopped |

Each row ran once before and once after the fixes below, for 40 to 80 s, on three cores of a machine with a load of 45 to 98.
The checker shares no code with the project's. Each of its checks on frames and views reported a fault that was planted in a
recorded run.

## What held

The eight runs delivered 479,000 frames and made 3,700 view changes. None broke any of these rules:

- Every layer is byte-identical, in order, without duplicates, and decodable from what the viewer got before.
- No frame is past the deadline, and an instant's true capture times lie within 33 ms. The checker allowed 2 ms.
- Frames are in rank order, and each higher rank is present or stands refused. A missing layer has a cause.
- Within 500 ms of a view change, each stream is delivered or refused, or the view is refused.
- Tracks' messages are in order, and identical at all subscribers. Those of the data tracks met the deadline.

| Longest gap between instants | Kill | Pause | Drain or stop |
| --- | --- | --- | --- |
| Browsers on a gateway | 0.34 s | 0.34 s | 0.33 s |
| Browsers on an edge | 0.39 s | 0.54 s | 0.39 s |
| Native viewers on an edge | 0.65 s | 0.65 s | 0.59 s |
| 110 native viewers on a gateway | 0.41 s | 0.94 s | 0.28 s |

These gaps include those of view changes. Audio kept 48 to 50 of its 50 messages a second behind the bucket. The causes were
compared by hand with the fault in force: `last_hop_full` appeared only during or after the bucket, and `site_down` only
for the killed studio.

## Findings

1. **Fixed: a spectator of whole frames could wait without limit for a stream with two inter-coded layers.** One waited
   13.6 s, and others got nothing before their view changed again. The origin limited each layer's key frames separately,
   so they rarely coincided. Such a spectator's request now asks the camera for all layers. The longest wait is then 2.8 s.
   Requesting each layer at the same moment failed, because the source schedules them separately. Making the request
   mandatory was rejected, because it would outweigh the studios' frames after 600 ms.
2. **Fixed: a viewer that waited for a key frame was told `unreachable`, and could stop requesting one.** A LastHop
   withholds dependent frames, so the viewer saw a silent path. The LastHop now states the wait, and requests layer 0's key
   frame itself. The reason is `keyframe`.
3. **Fixed: the TypeScript package misreported tickets.** `Viewer.connect` now fails with the edge's own reason. Streams of
   a viewer whose access has ended are refused with `not_permitted`, not `site_down`. `listTracks` has no such state.
4. Open: on an edge, a new stream that waits for a key frame freezes the whole view for about 0.4 s. The playout waits for
   it until the audience's deadline.
5. Open: a browser of whole frames was blank for 8.4 s, as `last_hop_full`. It shared the 2 Mbps with another browser, and its
   first stream was inter-coded and had 0.6 Mbps. Its last streams returned 11.4 s after the limit had ended.
6. Open: a browser behind the bucket was once told `clock_error` for 77 ms, while its frames were late for lack of bandwidth.

## The tests that replaced those of `daemon/web_bridge`

The link tests keep their rates, sizes and times left, and now count what a real viewer delivers. Their minimum counts had
slack for items in flight: 987 of 990 packets, where the old expected failures demanded all 1,000 after a fix, and 296 or 299
of 300 frames, where the old tests demanded all. That slack could hide losses, so the tests now also count gaps in the
sequence numbers. They find none, also in the cases of both known issues about slow and distant browsers' track messages.
The two cases with a real browser keep their limits, and have only lost their mark of an expected failure.

The tests of versions, clocks and pings have counterparts. These old assertions have none of their own: the order of
sending within an instant, the count of dropped frames, that no frame is sent before the browser's clock is known, and that
an oversized event ends the session.

## Not tested

- Firefox under these faults, TLS, and the viewer page's picture and sound.
- Delay or jitter on a browser's last hop, since the kernel had no `netem`. A native viewer's last hop had no rate limit.
- A gateway or an edge that refuses viewers for lack of CPU time or uplink: the 110 viewers fitted.
- Edges below edges, the loss of a site, reliable subscriptions, and clocks with real errors.
