# Outside viewers behind a near, jittery tunnel take layers from other studios

Found by an independent tester (a model), in 5 of 5 runs. It came with [the fix for viewers on Wi-Fi](bug-wifi-viewer-is-charged-to-the-uplink.md).

A site without `local_networks` has a 10 Mbps uplink and three cameras. Three viewers with private addresses reach it through that uplink, with 4 ms of delay and up to
20 ms of jitter each way. Another studio falls from all of its layers to 67%, with a false `link_full`. With 8 ms of delay it keeps all. `air off` still stops those viewers.

**Cause.** The sum of the two minimum delays is that of a LAN, so the viewers are not charged to the uplink.

**Fix.** Delays alone do not tell this tunnel from a busy Wi-Fi, so `ViewerLocator` needs a second fact. Either the viewer's address is in a gateway's subnet, or its path
is 1.5 times as fast as the uplink, which no path through the uplink is. Simulated with delays of 2 to 4 ms and four seeds each, the other studio got 3 to 100% of its
upper layers before, with a mean of 68%, and all of them afterwards. A lower limit on the delays was rejected, since a tunnel of 2 ms showed the bug too.

**Cost.** A viewer on a busy Wi-Fi in another subnet is charged to the uplink, as in 0.5.0, unless that Wi-Fi is faster than the uplink. `local_networks` avoids that. A tunnel's
viewer is uncharged until its first frames have measured its path.

**Still open.** Another independent tester (a model) showed that this takes 6 to 9 s or more for viewers that join through a tunnel of 2 ms. It had no attempt.

**Tests.** `NearTunnelTest`, whose expected failure gets 84% of the upper layers.
