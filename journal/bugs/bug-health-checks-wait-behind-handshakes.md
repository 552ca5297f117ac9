# A full edge's `/healthz` and first refusals waited behind the retries

- **Found by:** An independent tester (a model).
- **Symptom:** With twice the spectators that fit, `/healthz` and `/metrics` timed out. Once requests from the edge's own machine came
  first, those from another address still took a median of 2.4 s, and 11 of 45 got no answer in 5 s.
- **Cause:** All first handshakes waited in one queue, of which a busy loop ran one step in 3 ms. That is about 110 connections a second.
- **Fix:** The queue is ordered by what each address last asked for, and newcomers get a third of a busy loop's time.
  See [handshake-scheduling](../handshake-scheduling.md).
- **Tests:** `HttpServerTest.AMonitorsHandshakePrecedesANewcomersAndARefusedViewersFollows`, `EventLoopTest` and `ClientHistoryTest`.
