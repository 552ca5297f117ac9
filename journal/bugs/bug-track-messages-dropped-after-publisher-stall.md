# Bug: track messages dropped after publisher stall

- **Found by** an independent tester (a model), on 0.3.0.
- **How it showed.** A publisher that had stalled for 3 s lost its next messages, also at its own site.
- **Cause.** The gateway rejects a silent publisher's packets until its next admission, up to 100 ms later.
- **Fix.** The publisher [resends](bug-track-messages-lost-in-short-outage.md) what the gateway has not acknowledged.
  Other sites join the returning track like a new one.
- **Test.** `DataTracksTest.TheOwnSiteGetsTheFirstMessagesOfANewOrResumedPublisher`.
