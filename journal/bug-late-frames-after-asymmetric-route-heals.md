# Late frames on an asymmetric route without a time source

**Found by** independent testers (models): routes of 180 and 60 ms deliver late frames, marked as unverified, and still do after
the shorter direction has grown to 180 ms.

**Cause.** An offset x with delays (a, b) gives the same timestamps as no offset with (a + x, b - x). The healing has the same timestamps as
a symmetric route of which one direction gets longer, or gains a standing queue.

**Fix.** None is possible for the standing asymmetry. Covering the healing would refuse streams after every one-way detour and in every
long download, which `RouteChangeTest.RestartedGatewaysInheritTheOffsetFromTheirSiblings` forbids, so it was not built.

**Test.** `tests/known_issues/cases/late_frames_after_asymmetric_route_heals.py`, an expected failure.
