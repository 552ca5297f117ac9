# Bug: a publisher that exits off the air leaves no `withheld` gap

- **Found by** an independent tester (a model), in a random run.
- **How it showed.** Outside subscribers polled nothing for the publisher's last message.
- **Cause.** Only the publisher's later packets named that sequence number.
- **Fix.** The site lists the ended epoch until 10 minutes after `air on`, and its gateways remember which messages were private.
- **Test.** `PageTracksTest.ATrackThatEndsOffTheAirYieldsAWithheldGapAfterALongOffPeriod`.
