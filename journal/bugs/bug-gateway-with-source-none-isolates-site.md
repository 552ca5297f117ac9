# Bug: gateway with source none isolates site

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A site's gateway 0 has a time reference, and its gateway 1 has time.source = "none". Gateway 0 crashes
  and restarts.
- **How it showed.** The test expected 135 of 150 frames in each direction; got {'b/0': 0, 'a/0': 0}.
- **Cause,** by reading. Clients keep has_time_source (`time_reference.cpp`) and require a proof (`capture_timing.cpp`),
  but no gateway lists packet bounds for a gateway that is off (`time_service.cpp`, `clock_mesh.cpp`).
- **Fix.** Both ends of such a gateway's sessions give their viewers the packet bounds, and a site keeps its time source
  while another of its gateways reports one.
- **Test.** `TimeSourceOffTest.BothEndsOfASessionStillStateWhatPacketsProve`.
