# Bug: clean viewer exit reported as fault

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** An application closes its viewer.
- **How it showed.** The test expected no viewer_silent; got ['viewer_silent'].
- **Cause.** Only a replaced publisher calls `leave_gateways` (`client_endpoint.cpp`); destroying a client
  (`socket_host.cpp`) sends no kClose. `site_meter.cpp` assumes that it does.
- **Fix.** Destroying a viewer or a subscribing track client closes its sessions. A publisher's still time out, since
  its gateways may have to repair what it has sent.
- **Test.** `tests/known_issues/cases/clean_viewer_exit_reported_as_fault.py`.
