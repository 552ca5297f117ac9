# A flood of Hellos delays new sessions (partly open)

Found by the handshake's author (a model), by reading. Hellos beyond 500 a second, or beyond the handshakes' share of
the uplink, displaced all others.

**Cause.** All sources shared both budgets in order of arrival.

**Fix.** An IPv4 address or IPv6 /64 above 50 Hellos a second gets a smaller burst than the others, which therefore go
first. Later, the same was added for an IPv4 /16 or IPv6 /32, and for all addresses together that have never opened a
session. So the gateway's own dials and its returning members go before any flood from other addresses.

**Open.** A flood from many networks still delays a member at an address that the process has not met. Its Hello proves
nothing, so only a cookie exchange could help, and only against forged addresses. That changes the handshake for every
released client, and was not attempted.

**Tests.** `HandshakeTest.FloodOfHellosFrom*`. The open part is the expected failure
`handshake_flood_from_many_addresses`.
