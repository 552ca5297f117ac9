# Bug: a pause beside a longer route leaves verified instants out of sync

- **Found by** an independent tester (a model). 0.3.0 has it too, also without the route change.
- **Promise.** Promise 4, and the stated error of a track's capture time.
- **Trigger.** A gateway and its time source share a pause of 60 ms that its clients see. Its one-way delays grow from 80
  to 90 ms at the same time, as in the migration of a virtual machine. A growth by 5 ms a second earlier, or of one
  direction by 80 ms six seconds earlier, does the same.
- **How it showed.** From then on, every instant spanned 59 ms, stated 2 ms and was marked as verified. Track messages were
  57 ms outside their stated error. Without the route change, no instant was out of sync.
- **Cause,** by reading. `PeerClock::follow_clock_step` drops a step candidate whose round trip is longer than the earlier
  one, and starts none if the route's growth keeps the delay above its base. `ReferenceTracker::detect_pause` and
  `suspect_pause` need a remote step or a jump of the source, so the clients' steps alone change nothing.
- **Fix.** A step that most clients and siblings inside the site have followed, and that exceeds their round trips, is no route
  change. The error covers it at once. After 6 s without a remote confirmation, it becomes a step that covers both times.
- **Cost.** Viewers then refuse the other sites with `clock_error` until the source corrects the pause, so the case passes with no
  instant of both sites. A forward jump of most clients' monotonic clocks costs the same.
- **Tests.** `ReferenceStepTest.PauseBesideALongerRouteIsCovered`, and the case `pause_with_longer_route_breaks_sync`.
