# Siblings that reconnect lose track messages

- **Found by:** An independent tester (a model), who saw 1 to 12 lost messages and left no case.
- **Not reproduced.** A developer (a model) cut a site's two gateways from each other for 0.5 to 12 s, in one or both
  directions, and also cut one of them from one site, all sites or everything. Real processes lost no message in 56
  reconnections, and the simulator none in 264.
- **Seen instead:**
  - One site once lost 32 messages 7.6 s into a cut of the source's standby from its sibling and from that site. Eight
    repetitions lost none.
  - In the simulator, a subscriber lost 5 or 6 messages when its site's standby lost its sibling and its clients at
    once. That [is fixed](bug-replaced-gateway-misses-track-messages.md).
- **Fix and test:** None.
