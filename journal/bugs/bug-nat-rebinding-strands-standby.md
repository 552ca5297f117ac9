# Bug: NAT rebinding strands standby

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A router forwards the ports 7400 and 7401 to two gateways that both listen on 7400, and forgets its NAT
  state. The other site only dials out. Later the active gateway crashes.
- **How it showed.** No frames in 140 s, and no problem in the status before the crash.
- **Cause.** The second gateway sends first, and is mapped to the public port 7400. The peer's Hellos for the first
  gateway then reach the second one, and keep that mapping alive.
- **Fix.** A dial ignores a Response from the process that another port of the same IP address already leads to, and
  repeats its Hello from a new source port, which only the forwarding rule matches. The silent session moves there.
- **Cost.** One or two more handshakes if two ports really lead to one gateway.
- **Test.** `PathFailureTest.AMappingThatMovesToTheSiblingEndsNoSession` and
  `AMappingToTheSiblingHidesNoGatewayFromANewDialer`.
