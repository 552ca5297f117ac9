# Bug: link local viewer gets no answer

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A viewer dials a gateway's link-local IPv6 address, as an mDNS name gives it, and the gateway has a
  second interface.
- **How it showed.** The test expected frames, or a refusal of the address; got 0 frames, status ['no gateway answers'].
- **Cause.** `native_address.h` drops `sin6_scope_id`, and `send_batch.cpp` sets no `ipi6_ifindex`.
- **Fix.** `ReplyAddressTable` keeps each peer's scope, and replies carry it. A client still cannot name a zone.
- **Test.** `UdpHostTest.ALinkLocalPeerIsAnsweredOnItsOwnInterface`.
