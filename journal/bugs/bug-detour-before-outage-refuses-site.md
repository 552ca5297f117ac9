# Bug: a short detour before an outage leaves a site refused on symmetric routes

- **Found by** an independent tester (a model), with random route changes.
- **Trigger.** Two sites without a time source have delays of 20 ms. One direction takes 70 ms for a second, and the link
  fails for 14 s. It returns with 70 ms in both directions, and 6 s later with 20 ms.
- **How it showed.** One site's viewer refused the other site with `clock_error` until the run ended, up to 42 s later. That
  gateway's offset was wrong by 22 ms. Before the [cover across restarts](bug-rolling-restart-forgets-healed-route.md), the
  offset was as wrong and the stream was delivered. In 0.3.0 it was as wrong too.
- **Likely cause,** by reading. While the new session's two delays fall, their sum briefly equals the remembered round trip
  of the detour, and `ClockSession::recall_offset` adopts that asymmetry. `has_opened_on_changed_route_` then stays set.
- **Fix.** A session keeps the path's history for 2.5 s after it has first inherited, so the settled delays replace that recall.
  In the simulator, 3 of 24 seeds refused the site before, and 0 of 60 after.
- **Test.** The case `detour_before_outage_refuses_site`.
