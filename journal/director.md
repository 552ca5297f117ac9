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
duration. A command is resent until a gateway confirms it; one that is confirmed just before a crash can be lost.

A director is a viewer with one more entry in the certificate's limits. She thus counts as a guest everywhere else: outside the
studio, without the dashboard, and with the same expiry and revocation.

The page bounds the gateway's clock by each request and response, and intersects the bounds. Stamping on arrival would have
stated false capture times, and `audio receive` would have played the line's jitter.

## Measurements

docs/director.md has the latency. For echo cancellation, a PulseAudio null sink fed Chromium's output back as its microphone, while
another site sent synthesized speech. The director's track had -21.7 dBFS with `echoCancellation` off, and -86.3 dBFS with it on
(one run of 12 s each). That loop is linear and has no room. No real microphone, and no speech in both directions at once, was tested.

## Not built

- Her tracks do not leave a site that is off the air. A page inside the studio uses the same tracks, and its microphone is studio
  material. An exemption would be a second rule for private data.
- The tracks are not hidden from guests and spectators, because no track has an audience of its own.
- A page's track is not a source that `air off` waits for, because its publisher is a gateway, which must confirm anyway.
