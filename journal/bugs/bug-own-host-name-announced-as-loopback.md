# Bug: own host name announced as loopback

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** site.public_addresses is the machine's own name, which Debian's /etc/hosts maps to 127.0.1.1. Sites b and
  c join through a.
- **How it showed.** The test expected about 90 frames of b/0 at c without site a, or a finding of doctor about
  c.example.org; got 0 frames; doctor names it: False.
- **Cause.** `gateway_addresses.cpp` announce the local resolution, and filter only the wildcard address.
- **Fix.** For a name that resolves to 127.0.1.1, the gateway announces its listen address, or else the source of its
  default route. Behind a NAT that address is private too, so the status also names the entry and the
  remedy.
- **Test.** `GatewayAddressesTest.TheMachinesOwnNameIsNotAnnouncedAsLoopback`.
