# Bug: unplugged viewers block gateway socket

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A gateway with Linux's default wmem_max serves three headsets on a second interface, whose access point
  loses power.
- **How it showed.** The test expected gaps of under 1 s; got {'wired viewer': 3.14, 'other site': 3.14}.
- **Cause,** by reading. Packets that wait for ARP stay charged to the one socket, up to 212,992 bytes for each
  neighbour. On EAGAIN, `send_batch.cpp` drops every peer's packets.
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/unplugged_viewers_block_gateway_socket.py`, an expected failure.
