# Bug: track has no backup route

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** Sites a and b only dial out, and both have links to two relays, at 50 ms and 70 ms. The relays are 10 ms
  apart. The nearer one crashes.
- **How it showed.** The test expected no lost message of 500 after the crash; got 173 (3.5 s of the track).
- **Cause,** by reading. A relay advertises only its own fastest route (`data_track_service.cpp` make_catalog), which
  passes the other relay, so `data_router.cpp` discards it although a -> far -> b is disjoint. Tracks also do not mark a
  link as in use, so the crash is noticed only after kIdleTimeout = 3.2 s (`neighbor_table.cpp`).
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/track_has_no_backup_route.py`, an expected failure.
