# Open bugs that have no test

Developers (models) found these. None is fixed. Most are what remains of a bug whose own file has the details.

- **Promises 1 and 4 hold only to about 12 ms of asymmetry** without a time source, on full uplinks of a few Mbps.
  Queues use part of the margin (peer-clock.md). It was measured with 64 sites; 12 simulated runs of 8 sites with 8 or
  20 ms of asymmetry did not show it.
- **A takeover takes 4 s** if two sites' active gateways lose each other and one standby reaches no client.
- **An `air off` ends** if its site is renamed together with a new address, or with the upgrade from 0.3.0.
- **An ended `air off` returns** from a gateway that was stopped during 64 restarts with `off` of another.
- **A replaced gateway is not isolated** if it restarts within 3.2 s of its cut.
- **Revoking by name misses a renewal** whose lists are lost, if it was the fifth, or came from another restore of the
  same backup.
- **Firefox waits 8 s** behind a frozen gateway with another host name and the same IP address.
- **`audio send` mutes white noise** that peaks near full scale, and dates audio as new that catches up at under 8/7 of
  real time.
- **`record` takes a track of only long bursts** for a stalled source.
