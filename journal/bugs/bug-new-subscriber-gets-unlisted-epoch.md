# A new reliable subscriber gets old messages of an epoch that leaves the catalog

- **Found by:** An independent tester (a model).
- **Promise:** A reliable subscription starts at most a round trip early (docs/tracks.md).
- **Symptom:** Without a fault, new subscribers got cues from 20 to 27 s before their subscription, once a site had listed
  its maximum of exited publishers.
- **Cause:** The site removed the oldest epoch while the subscriber's request for its start was on its way. Without a summary,
  the gateway answered that the subscription covers the whole epoch, and the cache still had the messages.
- **Fix:** A gateway keeps the summaries of the newest 128 unlisted epochs, for at most 12 minutes after their end.
- **Test:** `ReliableTrackTest.ANewSubscriberGetsNothingOfAnEpochThatLeavesTheCatalog`.
