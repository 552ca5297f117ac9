# TLS records exceeded the negotiated length, and alerts were not sent

- **Found by:** An independent tester (a model), and a code review.
- **Symptom:** A client with `max_fragment_length` failed with a record overflow. A response with `Connection: close` ended without
  `close_notify`, which strict clients report as an error. A corrupt record got no alert.
- **Cause:** `RecordWriter` took over whenever the cipher was its own, and OpenSSL's later records, alerts included, are discarded.
  Only a WebSocket's closing handshake sent `close_notify`.
- **Fix:** A connection with that extension stays with OpenSSL. Each alert that OpenSSL writes is written again by the
  `RecordWriter`. An HTTP connection sends `close_notify` after its last response, at the client's end and at its timeout.
- **Tests:** `HttpServerTest.AResponseKeepsToTheNegotiatedRecordSizeAndEndsWithCloseNotify` and `AnswersACorruptRecordWithAnAlert`.
  `RecordWriterTest` compares the writer's bytes with OpenSSL's, through key updates and an alert.
