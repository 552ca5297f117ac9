# Bug: old source address after route change

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A dial-out-only gateway has addresses of two providers. The first line fails, and the default route moves
  to the second.
- **How it showed.** The test expected a gap of under 1.5 s; got 3.90 s.
- **Cause.** `send_batch.cpp` pins the source for 2-4 s (`reply_address_table.h`), even toward peers that it
  dialed.
- **Fix.** Once a peer has answered a dial at the route's own source address, the routing table chooses the source
  toward it.
- **Test.** `UdpHostTest.TheSourceTowardADialedPeerFollowsTheRoute`.
