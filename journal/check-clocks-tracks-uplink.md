# Independent check of clocks, tracks, private marks and the uplink limit

The verdicts are model-labelled, by a non-author. All runs used real gateways and the Python SDK in network namespaces, on a
machine with more work than cores.

## Random faults

Three sites had two gateways and one camera each. Each direction of a link had 3 to 170 ms, and each site had no time source
with a probability of 0.35. Site a published a 25 Hz track of small messages and a slow one of 3 kB. Every site had a viewer, a
live subscriber and a reliable one. For 30 s, each run drew faults of 0.3 to 6 s: kills and pauses of the active gateway, one-way
cuts, isolation, 20% loss, an uplink of 0.2 Mbps, and one-way route changes of up to 320 ms. Eight of the 20 runs also drew
`air off` and `air on`. Payloads held the true capture time, from the clock that all processes shared.

- No delivered frame or unmarked message was older than the deadline, and no instant exceeded the window.
- Every reliable subscriber got every message once and in order, or a `withheld` gap. No public message was withheld.
- Nothing that was captured between a confirmed `off` and the next `on` reached another site.

The clocks shared one oscillator, so these runs do not test drift, steps or chronyd.

## The uplink limit

A site with a limit of 2 Mbps served three sites. Its gateways lost each other, in five variations: alone, with the other
sites divided between them, one way, and followed by a crash or a restart. The payload rate never exceeded 1.81 Mbps, and it
returned to 1.8 Mbps within 8 s of the repair.

**A cost:** while the other sites were divided and all cameras followed one gateway, only 0.1 Mbps arrived. The other gateway
holds its share although it has no camera. The division errs toward the limit, as designed.

## Replaced tests of tracks

The simulator's overload tests keep their limits. Only the tests for mixed releases and for the two deleted limiter classes
are gone. Three tests run without a time source, as they did before.

## `studio_day` on the testbed

Alternating runs at the full rate, before the privacy redesign, scored by the external checker. There was no violation. The
emulator fell behind in five of the six runs.

| | View quality | Status changes per viewer-minute |
| --- | --- | --- |
| a8ae903b | 0.626, 0.628, 0.617 | 10, 2, 11 |
| 08f9e654 | 0.626, 0.635, 0.630 | 41, 23, 25 |

Statuses change more often because each absence is now told.
