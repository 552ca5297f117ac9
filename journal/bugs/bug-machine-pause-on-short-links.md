# A pause above the one-way delay put verified instants out of sync

**Found by** an independent tester (a model). After an uncounted pause of 120 ms on links of 60 ms, instants spanned up to 67 ms and stated 3.

**Cause.** A viewer intersects the references with the gateway's packet bound. The reference covered the pause, but the bound did not:

- It combined the least outbound delay from before the pause with the least inbound delay after it. A negative delay then restarted the
  estimate from the same pair, which left a narrow interval that was wrong by half of the pause.
- An idle session had not seen the pause when the reference widened, and a viewer got a changed bound only once a second.

**Fix.** While a step is a candidate, the interval covers the offsets before and after it. The bound does so for 2 s, for frames in flight.
All bounds cover an own pause that a session has yet to confirm, and viewers get a bound as soon as an end moves by 2 ms. After a negative
delay, the estimate restarts once more from the first exchange that began later.

**Failed attempt.** Covering only the later offset left one instant of 66 ms in 4 pauses.

**Cost.** With coarse references, a direction that gets shorter widens the bound for about a round trip. Not measured.

**Open.** A bound that a relay passes on is only as recent as the relay's last report. Not tested.

**Tests.** `PeerClockTest.CausalIntervalContainsTheOffsetAfterAStepAboveTheOneWayDelay`,
`ReferenceStepTest.PeerClockBoundsCoverAPauseAboveTheOneWayDelay`, and `machine_pause_breaks_sync_on_short_links` in `tests/known_issues`.
