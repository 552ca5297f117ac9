# Bug: unplugged viewers block gateway socket

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A gateway with Linux's default wmem_max serves three headsets on a second interface, whose access point
  loses power.
- **How it showed.** The test expected gaps of under 1 s; got {'wired viewer': 3.14, 'other site': 3.14}.
- **Cause.** Packets that wait for ARP stay charged to the one socket, up to 212,992 bytes for each
  neighbour. On EAGAIN, `send_batch.cpp` drops every peer's packets.
- **Fix.** At a full send buffer, `UdpSocket` continues on a further socket of the same port (`SO_REUSEPORT`), up to the
  requested buffer size in all. A one-instruction BPF program keeps all received datagrams on the first socket. Pausing
  silent viewers would come too late, since one tick's frames fill the buffer, and `SO_SNDBUFFORCE` needs
  `CAP_NET_ADMIN`.
- **Cost.** Up to 38 more descriptors. By calculation, about 75 neighbours that vanish at once still fill all buffers.
- **Test.** `UdpHostTest.DatagramsThatWaitForUnpluggedNeighborsBlockNoOtherPeer`.
