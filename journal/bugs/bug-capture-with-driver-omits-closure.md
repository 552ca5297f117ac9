# Bug: after Ctrl-C on a `capture` with a driver, `air off` exited with 3

- **Found by** an independent tester (a model).
- **How it showed.** `capture` reported its closure only if no camera had a `sensor` or a `command`.
- **Cause.** The handler that forwards signals to the drivers' process groups replaced the one that closes the clients.
- **Fix.** It calls the handler that it has replaced.
- **Test.** `test_air.py`, `test_a_source_that_a_signal_has_ended_need_not_confirm`.
