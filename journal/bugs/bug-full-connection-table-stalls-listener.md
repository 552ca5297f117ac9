# A full connection table stalled the listener

Found by an independent tester (a model). In a surge of connections, viewers were blank for up to a minute, and `air off` took up to 9 s.

**Cause.** Each eviction passed over the whole table, and the accepting thread queued connections for the loops without a limit. An evicted
connection also kept its turn among the handshakes, and a command could be evicted while it waited for its confirmation.

**Fix.** The table keeps its eviction order, so an operation costs the logarithm of its size. At most 256 accepted connections wait for a loop.
Closing a connection cancels its handshake step. A waiting command is not evictable, and a handshake from the listener's own machine precedes
the other new ones.

**Tests.** `ConnectionTableTest.EachEvictionFollowsTheCurrentCounts`, `HttpServerTest.AStalledLoopLeavesFurtherConnectionsInTheKernel`,
`HttpServerTest.ACommandThatAwaitsItsResponseIsNotEvicted`, `EventLoopTest`.
