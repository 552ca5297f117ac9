# Two route changes cost streams that release 0.3.0 delivered

**Found by** an independent tester (a model). The first is open, and the second is fixed for short outages. Each is the cost of a fix for wrong times, which is the worse bug, so the fixes stay.

**Swapped delays.** Between two sites with time sources, one direction falls by as much as the other rises. Those packets equal the ones of
a [pause that a site's processes share](bug-machine-pause-shared-by-clients.md), so the error covers both times and viewers refuse the other
site until the delays swap back. Test: `swapped_delays_refuse_other_site` in `tests/known_issues`.

**A slower route after an outage.** Without a time source, a round trip that is over 22 ms longer equals a
[steady queue](bug-start-during-download.md), and costs lower ranks for up to 30 s. Test: `slower_route_after_outage_refuses_stream`.
An offset that [agrees with an earlier session's](bug-restarted-site-called-down.md) now excludes the queue, and the gap is 0.9 s. After 30 to 40 s,
a drift of 250 ppm could hide a queue, so longer outages keep the cost. Test: `slower_route_after_long_outage`.

**Why these cannot be fixed further.** Each has a twin with the same packet times and readings, in which delivering breaks promise 4.

| Case | Its twin |
| --- | --- |
| Inbound and outbound delays of 130 and 60 ms swap | The delays stay, and the site's processes and its time source share a pause of 70 ms |
| After 60 s, a round trip of 40 ms has become 120 ms, and the offset is unchanged | The clocks have drifted apart by 15 ms, and queues of 55 and 25 ms stand on the old route |
| A [detour](bug-rolling-restart-forgets-healed-route.md) from 80 and 80 ms to 180 and 80 ms (`one_way_detour_refuses_stream`) | Routes of 30 and 130 ms heal to 130 and 130 ms |

The second twin's error of 15 ms exceeds the margin of 10.5 ms. A time source resolves the second and third. A client or sibling on
another machine does not resolve the first, since no gateway can tell where a process runs.
