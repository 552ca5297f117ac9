# Bug: first track message lost at own site

- **Found by** an independent tester (a model), on 0.3.0.
- **Trigger.** A subscriber waits for `*/*`. A program at the same site creates a track client and publishes one cue at
  once, which succeeds.
- **How it showed.** The test expected 10 cues; got 7.
- **Cause.** The subscriber requests a track only after the catalog lists it (`data_subscriber.cpp`), and
  the gateway keeps no message.
- **Fix.** A subscriber's request holds its patterns, so the gateway sends a new track from its first packet on. The
  subscriber keeps those packets until the catalog lists the track. Other sites still join after three one-way delays.
- **Test.** `DataTrackServiceTest.APatternSubscribesToANewTrackWithoutAnotherRequest` and
  `DataTracksTest.TheOwnSiteGetsTheFirstMessagesOfANewOrResumedPublisher`.
