# The handshake and the session table

## Problem

Gateways have under 3 s to connect and probe over paths with a 360 ms round trip and 1% burst loss, and must rejoin within
2 s of a restart. Both ends dial each other. The simulator must replay the same code byte for byte. Each byte of
overhead per packet costs about 0.03 points of `view_quality`.

## Options

| option | verdict |
| --- | --- |
| DTLS 1.2 from OpenSSL 3.0, with exported keys | Not built. It needs 2 round trips before a cookie exchange, and OpenSSL 3.0 times its retransmissions with the real clock, which a simulation cannot replay |
| QUIC (ngtcp2 0.12) | Not built. Pre-1.0, and its packet layer duplicates the transport's |
| TLS 1.3 records in datagrams, with exported keys | Chosen |

Measured flights are 141, 591 and 437 bytes for short names. With 63-character names they still fit 1,232 bytes, which a
test checks. So the planned fragmentation and reassembly were never written: a flight is a datagram.

## Decisions

- **Connected after 2 round trips, not 1.** TLS lets the initiator send after one. But with both sides dialing, each would
  then hold a different session before either could choose. Letting a peer own several key sets was sketched and dropped:
  it could not tell a simultaneous dial from a peer that had timed out and lost its state. Waiting for the responder's
  decision costs the slower side half a round trip. In 2,000 drawn races with up to 15% each of loss, duplication and
  corruption, each side saw exactly one connection.
- **Fixed retransmission interval, shorter than the round trip.** Any one lost datagram costs at most 100 ms, against 360 ms
  or more with an estimate of the round trip. The redundant flights cost a few kilobytes per handshake.
- **A checksum on signals.** An emulated link corrupts payloads behind UDP's checksum, and TLS treats a bad record as fatal.
- **21 bytes of overhead.** A 16-bit packet number would save 1 byte, but wraps in under 2 s at 400 Mbps, so a short outage
  would desynchronize the session. Deriving the key generation from the packet number saves a key-phase bit and the whole
  key-update exchange.
- **The UnknownConnection hint.** Without it a site behind NAT notices a restarted peer only after 2.5 s of silence.

## What failed

The hint was first limited per hash slot of the source address, with 251 slots. With 500 peers whose heartbeats
coincide, only 251 were back within 2 s of a restart. The limit now suppresses only repeats for one connection id; all 500
return. A hint is smaller than its trigger, so the looser limit amplifies nothing.

## Left open

There is no cookie exchange. Over 500 Hellos a second delay new handshakes, though not established sessions.
