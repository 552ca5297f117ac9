# An independent check of privacy, edges and tickets

A non-author tested the promises of `docs/privacy.md`, `docs/edges.md` and `docs/public-show.md` on real processes. The
judgments here are model-labelled.

## Method

`viewcast bundle` made a space with two studios, a relay site and up to three edges, in a network namespace with 15 ms
links. Cuts forced the edges into a chain of depth 3. The origin was the relay site or the studio itself. The studio had
two gateways, an intra-coded and an inter-coded camera with two layers each, Opus audio and a cue track. Each frame held
its capture time and that of its key frame, so a frame that depends on a hidden picture counted as a leak too.

Each edge had a native viewer and two viewers in Chromium, one with live and one with reliable subscriptions. The studio
had a native guest, guests' browsers and outside browsers. A new browser joined after each `air on`, to get cached frames.
A viewer inside the studio was the control: the check found its hidden data in every run.

## What held

| Promise | Result |
| --- | --- |
| Nothing captured after a confirmed `air off` leaves | No leak among 771,000 layers and messages. Five runs had 58 commands for the site or a camera, of which 53 were confirmed. Kills, drains, SIGSTOP and cuts came just before or after most of them. Every viewer recovered |
| No false confirmation | The other five exited with 1, each while a gateway of the studio was down or paused |
| A single crash leaves the studio on the air | For each gateway in turn, at edges and for guests |
| An `off` survives | One that the gateways of 0.4.0 stored, and a restart of both gateways without their state files while the publishers ran |
| A guest is outside | Also from loopback, without `site.local_networks` |
| Invalid tickets | 16 kinds got no data, and a 401 with the reason. They included another shop's, another show's, a truncated and an unsigned one. Tickets that `openssl` signed worked, also at 4,028 bytes |
| Expiry and revocation of a ticket | The last data came before the expiry, and 0.16 s after the reload. The page names the expiry |
| Permitted sites | They limit frames, audio, cues, the track list and the layout of a ticket, and the frames, audio and cues of a native viewer |
| Revoked credentials | A list given to another studio stopped a native viewer at depth 2 within 0.6 s, and an edge within 0.2 s |
| An edge's credential | Publishers, track clients, viewers, a gateway and `credential link` refuse it. An edge refuses `air off` |

## Findings

1. **An edge's expired native viewer kept all audio and data tracks**, if it had subscribed with a wildcard for the site.
   The value for "no site" is also the wildcard. This is fixed, and
   `LastHopPrivacy.AWildcardMatchesNoTrackForASessionWithoutAnyPermittedSite` fails without the fix. The last data now
   comes 0.08 s after the expiry.
2. **`max_sessions` had almost no effect.** A replaced page dialed again and replaced the other, so two viewers with one
   ticket each got about 85% of the frames. An edge now waits 30 s before the next replacement, and each gets 57%. Edges
   still count by themselves, and a refused page tries the others. By that design, one ticket serves one viewer per edge.
3. [Fixed since](check-last-hop.md): the TypeScript package reported an ended ticket as `unreachable` with the cause `site_down`. `Viewer.connect`
   reported every invalid ticket as expired or revoked, and advised checking a gateway's keys. The page showed the true
   reason, because it asks with a plain request.

## The tests that were replaced or loosened

| Test | Judgment |
| --- | --- |
| `replaced_only_gateway_leaks` | Too loose: any failure passed, even a replacement that did not start. It now requires the failure for lack of a source |
| `restarted_revoked_gateway_confirms_air_off` | Too loose: a failed command excused frames, although the camera is connected. It now requires no frame |
| The lookahead test of `AirSwitchTest` | It had lost the assertion that a viewer inside is served, which is restored |
| `restart_ends_isolation` | Unchanged from 0.4.0 |
| Other `AirSwitchTest`s | As strict. The check of sent bytes is gone, but the relay no longer discards off-air frames, so it counts each one that arrives |
| The deleted `StartBarrierTest`s, `AirFileTest`s and two cases | They tested other sites' copies and stored refusals, which are gone. `ContactTest` covers what replaced them |
| The replaced gateway's `StartBarrierTest`s | As strict as the design permits, which is weaker than 0.4.0: a replaced gateway that hears nobody serves guests again. `docs/privacy.md` states that limit |
| The fault search | It ignores an `off` that exits with 0 while a source is silent, under `starts_off_air`. That is wider than the documented limit that it allows for. Seeds 1 to 500, of which 125 check the air, also pass without the exemption. [It is now narrower](false-reasons.md#a-second-review-of-the-loosened-rules) |
| `ImageCodecTest.EveryPrefixWithTheShape...` | Acceptable, but it is a bound that was raised to admit a change: 1.3 instead of 1.1 for 16 bytes, against a reported 1.22 |
| `ImageCodecTest.AReducedImage...` | The widths follow the new rule, and the error bound is the same |
| `FigureCamera.ItsPointsCoverTheDancer...` | Much looser than its predecessor, since the codec is lossy. The codec's own tests keep exact depths |

## Not tested

- A modified client that sends frames or commands with an edge's credential. The refusals above are the library's.
- TLS, reverse proxies, Firefox, real encoders, slow last hops with long queues, and dancers' positions while off the air.
- The withdrawal of a shop's key, a power cut of all a studio's processes, and a replaced gateway as an edge's origin.
- The isolation, sizing and failover figures of edges.
