# Open bugs that have no test

Developers (models) found these. None is fixed.

- **Promises 1 and 4 hold only to about 12 ms of asymmetry** without a time source, on full uplinks of a few Mbps.
  Queues use part of the margin (peer-clock.md). It was measured with 64 sites; 12 simulated runs of 8 sites with 8 or
  20 ms of asymmetry did not show it.
- **Recovery takes over 1 s in a large space** on uplinks of 1.6 Mbps, because the takeover is announced to every site
  (failover.md). One simulated run of 64 sites with 63 viewers did not show it.
- **A takeover takes 4 s** if two sites' active gateways lose each other and one standby is cut off too.
- **Timely audio is dropped for seconds** on a loaded machine, over a route of 260 ms between references of 10 ms that
  err in opposite directions. The deadline cannot be proved (delivery-gate.md).
- **Firefox waits 8 s** behind a frozen gateway at the same IP address, because it connects to one host at a time.
- **An application can crash** if it exits between OpenSSL's registration of its exit handler and the library's
  (bug-crash-at-exit-during-create.md). This comes from reading.
- **The credential of a guest's link without limits** counts as a studio viewer's in a native client.
- **A replaced gateway** that has been told so still shows "active" in `/healthz` and "on the air" in `air show`.
- **A browser on a slow link** is not told that the link causes its missing streams or layers.
