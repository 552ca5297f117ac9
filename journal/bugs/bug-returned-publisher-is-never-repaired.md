# A publisher that returns after a temporary replacement gets no repairs

- **Found by:** An independent tester (a model).
- **Promise:** Partitions under 60 s lose nothing, and a gap is `lost` only if nobody has the messages (docs/tracks.md).
- **Symptom:** A publisher stalled, a second process used its credential for 3 s and exited, and the first continued. A
  later cut of 2 s cost a reliable subscriber 98 messages, reported as `lost`, although the publisher had them all.
- **Cause:** By reading, `answer_for_replaced_publisher` answers the silent epoch's request with a gap up to
  `kMaxDataSequence`. `DataReliableBuffer` keeps that gap for good, so it never requests a message of that epoch again.
- **Fix:** A gap without an end covers only the messages that the subscriber knows of.
- **Test:** `ReliableTrackTest.RepairsAPublisherThatContinuesAfterAnotherOneHasRun`.
