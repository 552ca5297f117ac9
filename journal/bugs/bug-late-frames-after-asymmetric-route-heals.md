# Late frames on an asymmetric route without a time source

**Found by** independent testers (models): routes of 180 and 60 ms delivered late frames, marked as unverified, and still did after
the shorter direction had grown to 180 ms.

**Cause.** An offset x with delays (a, b) gives the same timestamps as no offset with (a + x, b - x). The healing has the same timestamps as
a symmetric route of which one direction gets longer, and the estimate assumed the latter.

**Fix.** None is possible for the standing asymmetry. After a route change that leaves the directions over 21 ms apart, the error covers
both explanations, unless references or votes exclude one. The change must be abrupt and then rest for 4 s, which a transfer's queue does
not. A restarted gateway inherits the doubt with the offset, and it ends when the route changes back.

**Cost.** Without a time source, a lasting one-way detour on all of a site's links leaves viewers one side of it: the top-ranked one. A
direction that gets shorter for good (180 and 180 ms, then 180 and 80 ms) already cost that, and 0.3.0's full delivery there cannot return.
Its packets are those of routes of 130 and 230 ms that heal to 130 and 130 ms, on which the promises apply.

With three sites, schedule 93101340 lost a stream after a detour of one link. One third site now excludes a healing that would leave the
loop of three links beyond the promised asymmetry.

**Open.** The 6 to 10 s until the route has rested, and a gradual healing. A [restart in those seconds](bug-rolling-restart-forgets-healed-route.md) is fixed.

**A test that required the wrong answer.** `RestartedGatewaysInheritTheOffsetFromTheirSiblings` required every stream without references
during a detour from 80 and 80 ms to 180 and 80 ms, and passed on 4 of 40 other seeds. It passed when its restarts lost the doubt in time.
The same run with routes of 30 and 130 ms that heal to 130 and 130 ms has the same packet times, and gave over 1,600 unsynchronized instants on each
of 6 seeds. Keeping the promises there excludes delivering here, so the test now lets viewers refuse one side until 10 s after the detour.
Requiring each viewer's top rank meanwhile failed on 6 of 40 seeds, mostly at the viewer whose three lower ranks lie on the other side.
`DetourOrHealingTest` keeps the original as an expected failure beside its twin, and `one_way_detour_refuses_stream` shows the cost without a restart.

**Tests.** `TimeTest.RouteThatHealsLeavesNoLastingError`, and `late_frames_after_asymmetric_route_heals` in `tests/known_issues`.
