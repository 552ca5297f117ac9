# Bug: a broadcast `--send-to` loses every cue

- **Found by** an independent tester (a model).
- **How it showed.** 0 of 10 cues arrived, and the log had `Permission denied`.
- **Cause.** The socket lacked `SO_BROADCAST`.
- **Fix.** It is set.
- **Test.** `OscSocketTest.SendsToABroadcastAddress`.
