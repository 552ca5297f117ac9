# A flood of Hellos delays new sessions

Found by the handshake's author (a model), by reading. Hellos beyond 500 a second, or beyond the handshakes' share of
the uplink, displaced all others.

**Cause.** All sources shared both budgets in order of arrival.

**Fix.** An IPv4 address or IPv6 /64 above 50 Hellos a second gets a smaller burst than the others, which therefore go
first. Later, the same was added for an IPv4 /16 or IPv6 /32, and for all addresses together that have never opened a
session. So the gateway's own dials and its returning members go before any flood from other addresses.

A flood from many networks still delayed a member at a new address, because a Hello proved nothing. It now has an HMAC of
its id, keyed by the hash of the authority's certificate, which no handshake sends. A Hello without that tag, or one that
is replayed over 50 times a second, has the lowest priority. Cookies were rejected: one for each of 5,000 Hellos a second
fills an uplink of 2 Mbps, and they do nothing against real addresses.

**Limit.** A holder of any credential, also a revoked one, can compute tags, and an eavesdropper can replay Hellos slowly.

**Tests.** `HandshakeTest.FloodOfHellosFrom*`, and
`handshake_flood_from_many_addresses`.
