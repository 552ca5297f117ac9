# `record` with a wildcard missed an outage of up to 5 s

- **Found by:** An independent tester (a model).
- **Symptom:** A remote bridge started, sent a cue and stopped within an outage of 4.5 s. `record` exited with 0 without
  the cue.
- **Cause:** The gateway lists a site as unreachable only after 3.2 s, and the recorder counted its 2 s from then. A
  reliable subscription did not learn of a publisher that had exited.
- **Fix:** A reliable subscription fetches the messages of exited publishers once the outage has ended. For an outage
  that outlasts the recording, `record` watches the gateway's list for 1.5 s after its stop, and any listing fails it.
- **Test:** `TrackCompletenessTest.AnOutageThatTheGatewayListsOnlyAfterTheStopFailsAWildcard`.
