# How a page publishes

## Problem

A director at home must talk, point and lead from a browser, which cannot send UDP and has no track credential. The music and
take buttons need the same. Guests must be unable to, whatever their page does.

## Options

| Option | Result |
| --- | --- |
| The gateway runs a native track client for each page | Four track credentials for each link, and none for a page with the site's token |
| The page runs the publisher in WebAssembly, and sends to every gateway | A crash would lose nothing, but the last hop would need the publisher's repairs, air reports and clock |
| **The serving gateway is the publisher of four fixed tracks** | Chosen, and the only one built |

`PageTracks` shares the native publisher's fragmenting, rate limiter and history, so reliable subscriptions and the air state work
unchanged. The page opens its tracks at the standby too, which therefore publishes them in the turn in which it takes over. The
viewer already knows which gateway is active, so the socket has no failure detector. A takeover loses the voice for its
duration. A command is resent until a gateway confirms it, which it does once its siblings have the command.

A director is a viewer with one more entry in the certificate's limits. She thus counts as a guest everywhere else: outside the
studio, without the dashboard, and with the same expiry and revocation.

The page bounds the gateway's clock by each request and response, and intersects the bounds. Stamping on arrival would have
stated false capture times, and `audio receive` would have played the line's jitter.

## Who receives the tracks

At first every viewer of her site did, so her corrections reached the public of a show. An audience for each track was rejected: it
needs a field in credentials, descriptors and every SDK, for one use. The four names are fixed, so the permission that already limits
a viewer to sites now takes a track. It refuses those names to guests and edges, in the catalog, the packets and the repairs. Edges
never have the tracks, so a spectator's session needs no check.

## How a track ends

A page's track was unlisted 5 s after its last page had closed. A recorder could not tell that from a crash, and called the rest of the
take unverified, even if she had sent nothing.

| Option | Result |
| --- | --- |
| Keep the track until the gateway stops | It reserves uplink for ever, and every later takeover makes a take incomplete |
| A last idle report that says so | A take that starts in the track's last 0.5 s sees it listed, and gets no report |
| **The catalog lists the track as closed during those 5 s** | Chosen. Any later idle report proves the end, and a track that is closed in its first listing needs none |

A native publisher that exits still leaves its track unverified. Its gateway cannot tell that it has sent its last message.

## Measurements

docs/director.md has the latency. For echo cancellation, a PulseAudio null sink fed Chromium's output back as its microphone, while
another site sent synthesized speech. The director's track had -21.7 dBFS with `echoCancellation` off, and -86.3 dBFS with it on
(one run of 12 s each). That loop is linear and has no room. No real microphone, and no speech in both directions at once, was tested.

## Not built

- Her tracks do not leave a site that is off the air. A page inside the studio uses the same tracks, and its microphone is studio
  material. An exemption would be a second rule for private data.
- A page's track is not a source that `air off` waits for, because its publisher is a gateway, which must confirm anyway.
