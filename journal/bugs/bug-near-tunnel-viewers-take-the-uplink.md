# Outside viewers behind a near, jittery tunnel take layers from other studios

Open. Found by an independent tester (a model), in 5 of 5 runs. It came with [the fix for viewers on Wi-Fi](bug-wifi-viewer-is-charged-to-the-uplink.md).

A site without `local_networks` has a 10 Mbps uplink and three cameras. Three viewers with private addresses reach it through that uplink, with 4 ms of delay and up to
20 ms of jitter each way. Another studio falls from all of its layers to 67%, with a false `link_full`. With 8 ms of delay it keeps all. `air off` still stops those viewers.

**Cause.** The sum of the two minimum delays is that of a LAN, so the viewers are not charged to the uplink.

**No fix was tried.** Delays alone do not tell this tunnel from a busy Wi-Fi. The earlier bug stays fixed because it needs less: a studio's own Wi-Fi, against a
tunnel with a round trip of under 10 ms. Whether the uplink's queue grows with a viewer's traffic would tell them apart. There is no test.
