# After Ctrl-C on a source, `air off` exited with 3

Found by an independent tester and in a user trial (both models).

**Cause.** `camera`, `capture`, `audio send`, `music serve` and `replay` left the signals their default action, so their publishers never reported their
closure, and counted as vanished.

**Fix.** At SIGINT, SIGTERM and SIGHUP, one thread closes every client of the process, which then ends by that signal.

**Test.** `test_air.py`, `test_a_source_that_a_signal_has_ended_need_not_confirm`.
