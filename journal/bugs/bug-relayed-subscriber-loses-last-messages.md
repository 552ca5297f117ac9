# Bug: a relayed site never fetches the last messages of a publisher that has exited

- **Found by** an independent tester (a model).
- **How it showed.** A publisher exited while a relayed site was cut off for 6 s. That site got 39 of 54 cues, and no gap.
- **Cause.** A track without a publisher had no route, so its requests needed a direct link to its site.
- **Fix.** A track with only ended epochs keeps a route, which the requests follow.
- **Test.** `ReliableTrackTest.ARelayedSiteFetchesTheLastMessagesOfAPublisherThatHasExited`.
