# Bug: stored credential removes renewed site

- **Found by** an independent tester (a model). It came with the [file of other gateways'
  credentials](bug-removed-site-stays-in-space.md); release 0.3.0 passes.
- **Promise.** The status reports a site that is down (monitoring.md). Only a revoked site is removed (protocol.md).
- **Trigger.** A site's gateways get new credentials while a gateway of another site is stopped. That gateway starts
  while the renewed site is down.
- **How it showed.** After 10 s, `site_down` ends at a third site, which had a session with the new credential. It is
  followed by `site_stopped`. A running site that the starting gateway reaches only through a relay lost no frame.
- **Cause.** `PeerCredentialFile` merges the old serials. All are revoked, so `Membership::remove_revoked_sites` announces
  the site's departure. The gateways that know a valid credential accept that, and only the site itself can contradict it.
- **Fix.** A gateway that knows a valid credential of the site contradicts the departure, within a second.
- **Failed attempt.** Omitting the stored credentials that are revoked at the start kept a
  [revoked site's alarm](bug-site-revoked-at-hub-restart-stays.md).
- **Cost.** The alarm can be missing for that second.
- **Test.** `stored_credential_removes_renewed_site`.
