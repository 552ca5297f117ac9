# `take start` reported gaps in a complete take

- **Found by:** An independent tester (a model), while tracing the flaky tests Browser.take and Firefox.take.
- **Symptom:** With layered cameras and a deadline of 3 s, about one start in seven exited with 1 after 3.2 s.
- **Cause:** The oldest cached frame arrived without its upper layer, which had just expired. The queue held it, and every
  later frame, for a deadline from its arrival. The status took a camera whose frames were still queued for a silent one.
- **Fix:** A capture waits until its own deadline, after which the transport accepts no layer of it. A camera with a queued
  capture is not silent before that wait has ended.
- **Test:** `CaptureQueueTest.ACachedCaptureWhoseUpperLayerHasExpiredDelaysOthersOnlyByTheMargin` and
  `StreamCompletenessTest.AStreamIsNotSilentWhileItsFirstCaptureWaitsInTheQueue`.
