# Bug: a reliable subscriber never learns of a short-lived publisher

- **Found by** an independent tester (a model).
- **How it showed.** A program published one cue and exited within 250 ms. Other sites polled neither the cue nor a gap.
- **Cause.** Only a packet or an idle report started an epoch's requests, and the site had subscribed after the last one.
- **Fix.** The catalog lists [ended epochs](../reliable-tracks.md#ended-epochs) with their last sequence numbers, and that starts the fetch.
- **Tests.** `ReliableTrackTest.FetchesTheOnlyMessageOfAPublisherThatExitsAtOnce`, and `search-faults --tracks`.
