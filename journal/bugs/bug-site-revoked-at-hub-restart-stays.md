# Bug: a studio that is revoked during a gateway's restart keeps its alarm

- **Found by** an independent tester (a model). It is a regression of the
  [fix for renewed sites](bug-stored-credential-removes-renewed-site.md). 0.3.0 never removes a revoked site.
- **Trigger.** A studio crashes and is revoked. The only gateway of 0.4.0 that had a session with it gets the list while
  it is stopped. The other sites dial only that gateway, joined after the crash, or run 0.3.0.
- **How it showed.** In each of these three spaces, both remaining sites still reported `site_down` after 30 s. Before
  that fix, the site left all three.
- **Cause.** `PeerCredentialFile::update_credentials` omits the stored credentials that are revoked at the start, and then
  rewrites the file without them. No gateway is left that can announce the departure.
- **Fix.** All stored credentials are restored again. A gateway that knows a valid one contradicts the departure instead.
- **Test.** `site_revoked_at_hub_restart_stays`.
