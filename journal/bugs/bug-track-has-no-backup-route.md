# Bug: track has no backup route

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Sites a and b only dial out, and both have links to two relays, at 50 ms and 70 ms. The relays are 10 ms
  apart. The nearer one crashes.
- **How it showed.** The test expected no lost message of 500 after the crash; got 173 (3.5 s of the track).
- **Cause.** A relay advertises only its own fastest route (`data_track_service.cpp` make_catalog), which
  passes the other relay, so `data_router.cpp` discards it although a -> far -> b is disjoint. Tracks also do not mark a
  link as in use, so the crash is noticed only after kIdleTimeout = 3.2 s (`neighbor_table.cpp`).
- **Fix.** A site also advertises its backup route. A subscriber's site without a disjoint route selects a neighbour's
  backup route, and asks that neighbour to subscribe on it (`dual_route_tracks`). The request is not passed on, so
  relays cannot keep each other subscribed. Cost: one more copy on two links. A dead relay is still noticed only after
  3.2 s, which the backup route covers.
- **Test.** `DataTracksTest.ASecondRelayCoversTheCrashOfTheOneBesideIt`.
