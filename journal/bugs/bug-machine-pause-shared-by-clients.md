# A pause that all of a site's processes shared gave false verified times

**Found by** a developer (a model), by reading, and then shown on real processes: the space clock was wrong by the pause until the
source corrected it.

**Cause.** The source and the local peers agreed with the gateway's clock, and outvoted the remote sessions. But a peer that shows no
step may have paused too, so it excludes nothing.

**Fix.** If the sessions to most sites show the step in both directions, the error covers both times. After 3 s without a local
confirmation, that becomes a step, which lasts until the source corrects it.

**Failed attempt.** Covering the pause at the first shorter inbound delay would close the remaining window of one round trip. Those
packets equal the ones of inbound routes that get shorter, so every such change cost frames with time sources: 29 of 300 in
`RouteChangeTest.DirectionsThatGetShorterOneAfterTheOtherHaveNoEffect`, which allows 9. The first round trip after a shared pause
therefore stays wrong.

**Second attempt.** Ending the cover at a site's first refuting session kept that test's frames, and made a unit test's reference true
30 ms after the first inbound packet. It was not kept. An ordinary end of a detour then broke a top-ranked stream (schedule 50), and 120 runs
with shortening routes had blanks of up to 0.6 s. Four system tests and that schedule also failed the checks of reasons, because the stated
`clock_error` had no fault behind it.

**Why no complete fix exists.** Until a packet from another site arrives, every clock and packet that the site's processes can read is that
of a run without a pause. An idle session carries about one packet a second.

**Cost.** Exactly opposite and simultaneous changes of both directions on most of a site's routes cost lower ranks.

**Tests.** `ReferenceStepTest.PauseThatTheClientsShareIsCovered`, and `machine_pause_shared_by_clients` in `tests/known_issues`.
`shared_pause_wrong_for_one_round_trip` shows the open part.
