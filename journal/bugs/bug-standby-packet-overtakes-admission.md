# Bug: other sites miss the first message of a returning publisher

- **Found by** an existing test, once another change had moved the phase of a gateway's updates.
- **How it showed.** After a pause of 12 s, a live subscriber of another site lacked one message.
- **Cause.** The standby admitted the publisher first. Its packet reached the active gateway before the track had a route there, and
  the publisher's own copy then counted as a duplicate.
- **Fix.** The active gateway keeps such packets until the route exists, as a relay does.
- **Test.** `DataTrackAdmission.OtherSitesGetAPacketThatTheStandbyAcceptsBeforeTheActiveGatewayAdmitsItsTrack`.
