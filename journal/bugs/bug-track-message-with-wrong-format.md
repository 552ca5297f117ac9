# A track message had the format of another publisher

- **Found by:** An independent tester (a model).
- **Symptom:** 11 to 16 messages in 19 restarts with a changed `format`. `replay` likewise gave every message the last
  recorded format (replay-relabels-track-format).
- **Cause:** A message got whichever descriptor the catalog had at the poll.
- **Fix:** Descriptors carry the epoch of their publisher, and a message waits for its own. So the first messages after
  a restart wait for the catalog. A gateway of 0.3.0 on the route removes the epoch, and the old behaviour applies.
  `replay` starts a new client at each change of format.
- **Test:** `DataSubscriberTest.EachMessageHasTheFormatOfItsOwnPublisher`, and `ReplayTest` in
  `tests/sdk/test_recording_faults.py`.
