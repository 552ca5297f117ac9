# A source in a container hung after Ctrl-C or SIGTERM

Found by an independent tester (a model). As process 1 of a PID namespace, `viewcast camera` closed its publisher, but
never exited, not even at the end of its input.

**Cause.** After closing the clients, the process sent the signal to itself. The kernel discards a signal with the default
action for process 1.

**Fix.** If the signal does not end the process, it exits with 128 plus the signal's number.

**Test.** `tests/regressions/privacy/source_in_container_hangs_after_signal.py`.
