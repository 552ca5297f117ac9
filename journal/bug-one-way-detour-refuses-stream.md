# A detour in one direction of one link costs a stream among three sites

**Found by** an independent tester (a model). Release 0.3.0 does not have it.

**Symptom.** Three sites have no time source, and one direction of one link gets 25 to 45 ms longer. From about 6 s later until the route
returns, the viewers at both ends lose one of three streams with `clock_error`. At 25 and 30 ms it is the third site's, whose links did not
change. With 70 ms the loss ends after about 15 s. Four sites lose nothing at 30 ms. `docs/time.md` states this cost only for a change of
all of a site's links.

**Likely cause.** `PeerClock::RouteAsymmetry` reports the detour as a route that may have healed. The third site's vote agrees with the
present offset, but `ClockSession::is_confirmed` accepts a sole vote only if the doubt exceeds three margins, which takes a detour of over 60 ms.

**Not fixed.** The case is `one_way_detour_refuses_stream`.
