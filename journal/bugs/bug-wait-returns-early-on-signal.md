# Bug: wait returns early on signal

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A C program with a SIGALRM handler (SA_RESTART) calls viewcast_viewer_wait for 2 s. The signal comes
  after 0.1 s.
- **How it showed.** The test expected result 1 after 2000 ms; got 1 after 100 ms.
- **Cause.** `EINTR` counts as a timeout (`poll_timer.cpp`).
- **Fix.** The wait continues after `EINTR` for the rest of its timeout.
- **Test.** `PollTimerTest.AHandledSignalDoesNotEndTheWait`.
