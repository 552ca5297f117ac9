# Open bugs that have no test

Developers (models) found these. None is fixed. Most are what remains of a bug whose own file has the details.

- **Promises 1 and 4 hold only to about 12 ms of asymmetry** without a time source, on full uplinks of a few Mbps.
  Queues use part of the margin (peer-clock.md). It was measured with 64 sites; 12 simulated runs of 8 sites with 8 or
  20 ms of asymmetry did not show it.
- **A takeover takes 1.3 s** if the active gateways of two sites 180 ms apart lose each other and one standby reaches no
  client.
- **A one-way detour on all of a site's links costs lower ranks** without a time source, since its packets equal those of
  a healed route. Release 0.3.0 loses none. `RouteChangeTest.RestartedGatewaysInheritTheOffsetFromTheirSiblings/false`
  has such a detour, and passes on its own seed and on only 4 of 40 others.
- **A returning isolated standby takes over** if it reaches another site before its sibling, or the space has one site.
- **A running track is refused after a takeover** if a stalled publisher runs 0.3.0, or returns only after the takeover.
- **A viewer with a local stream lacks remote ones** behind about ten viewers' second ranks, or while its site's views
  keep changing.
- **An `air off` ends** if its site is renamed together with a new address, or with the upgrade from 0.3.0.
- **An ended `air off` returns** from a gateway that was stopped during 64 restarts with `off` of another.
- **A replaced gateway is not isolated** if it restarts within 3.2 s of its cut.
- **Revoking by name misses a renewal** whose lists are lost, if it was the fifth, or came from another restore of the
  same backup.
- **Firefox waits 8 s** behind a frozen gateway with another host name and the same IP address.
- **`audio send` mutes white noise** that peaks near full scale, and dates audio as new that catches up at under 8/7 of
  real time.
