# Two gateways with one credential evict each other

Found by an independent tester (a model). A gateway that was started on a new machine, beside the old one, delivered
nothing.

**Cause.** The newest handshake won, and the evicted process redialed at once.

**Fix.** A gateway states its uptime in the handshake. A peer keeps the process that started later for as long as it
hears it. Ordering by first contact was rejected, because two peers could disagree; ordering by wall clocks, because a
new machine's may be wrong.

**Cost.** A field is appended to two handshake messages. A gateway of 0.3.0 states no uptime, and is treated as before.

**Test.** `GatewayReplacementTest`.
