# Bug: a browser's revocation check fails open

- **Found by** a code review by a model.
- **How it showed.** By reading: a revoked browser was admitted if the gateway's thread stalled for 1 s.
- **Cause.** The listener asked that thread, and took a timeout for a valid credential.
- **Fix.** The listener reads a copy of the revocations, which the gateway's thread updates in the turn of each change. A
  stalled thread learns of no list, so the copy is current, and the check neither waits nor refuses valid browsers. Open
  sessions are checked in that turn too, and not up to 100 ms later.
- **Test.** `GatewayBrowsers.TheRevocationCheckIsExactWhileTheGatewaysThreadStalls`.
