# Bug: a gap is `lost` although another gateway has the messages

- **Found by** an independent tester (a model), by reading.
- **How it showed.** A gateway that had missed a replaced publisher reported its messages as lost, while its sibling had them.
- **Cause.** One gateway answered from its own cache.
- **Fix.** The request visits every gateway of the site, and each gateway on the way back ends the gap at its next cached message.
- **Test.** `ReliableTrackTest.FetchesFromTheSiblingWhatTheActiveGatewayLacks`.
