# A flood of Hellos delays new sessions (partly open)

Found by the handshake's author (a model), by reading. Hellos beyond 500 a second, or beyond the handshakes' share of
the uplink, displaced all others.

**Cause.** All sources shared both budgets in order of arrival.

**Fix.** An IPv4 address or IPv6 /64 above 50 Hellos a second gets a smaller burst than the others, which therefore go
first. A flood from many or forged addresses still delays new sessions. Forged ones need a cookie exchange, which was
not attempted.

**Test.** `HandshakeTest.FloodOfHellosFromOneAddressDelaysNoOtherDial`. The open part is the expected failure
`handshake_flood_from_many_addresses`.
