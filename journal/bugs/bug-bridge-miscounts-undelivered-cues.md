# Bug: the OSC bridge miscounts its undelivered cues at the exit

- **Found by** an independent tester (a model).
- **How it showed.** All 5,000 cues of a burst arrived, but the bridge then exited with 1.
- **Cause.** A waiting cue can leave just before its deadline, and the publisher ignored a receipt that arrived after the
  deadline. Reading showed the opposite error too: the count forgot a message after 65 s, even while its backlog was being fetched.
- **Fix.** A receipt counts for every packet that was sent, and a request renews the count's next entry, as it does the log's.
- **Test.** `TrackPublisherTest.CountsTheMessagesThatNoGatewayHasAcknowledged`.
