# Bug: a hung driver behind a shell script is never replaced

- **Found by** an independent tester (a model).
- **How it showed.** Only the shell was killed, and the hung driver kept its device.
- **Cause.** `ChildProcess` signalled one process.
- **Fix.** It signals a process group, to which `capture` also forwards the signals that end it.
- **Test.** `test_a_driver_behind_a_script_is_stopped_with_it_and_with_the_command` in tests/sdk/test_capture.py.
