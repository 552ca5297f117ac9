# A new reliable subscriber waited seconds after many publishers had exited

- **Found by:** An independent tester (a model).
- **Symptom:** 256 publishers had exited in the last 8 s, and a subscriber of `*/*` took 1.25 s to connect. In the simulator, the first messages of two
  running tracks came 3.9 and 3.2 s after the connection.
- **Cause:** The subscriber asks for the start of each listed epoch. The answers wait up to 300 ms in the hop's queue of repairs, and their `min_age`
  omitted that time. The subscriber rejected them as too slow, and asked again with margins of 20, 40, 80 ms and so on, which kept the queue full.
- **Fix:** The gateway adds the wait to `min_age`. The same messages now come after 0.4 and 1.2 s; with 8 exited publishers they take 0.1 and 0.45 s.
- **Tried first:** The origin stated the true age of an ended epoch's last message. The messages then came after 2.0 and 2.2 s, because the answers
  for running epochs were still rejected. It adds nothing to the fix, and was not kept.
- **Cost:** None is known. No format changes.
- **Test:** `ReliableTrackTest.ASubscriberThatConnectsLateIsNotDelayedByExitedPublishers`.
