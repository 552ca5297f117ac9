# Bug: gateway with source none isolates site

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A site's gateway 0 has a time reference, and its gateway 1 has time.source = "none". Gateway 0 crashes
  and restarts.
- **How it showed.** The test expected 135 of 150 frames in each direction; got {'b/0': 0, 'a/0': 0}.
- **Cause,** by reading. Clients keep has_time_source (`time_reference.cpp`) and require a proof (`capture_timing.cpp`),
  but no gateway lists packet bounds for a gateway that is off (`time_service.cpp`, `clock_mesh.cpp`).
- **Fix.** None yet.
- **Test.** `tests/known_issues/cases/gateway_with_source_none_isolates_site.py`, an expected failure.
