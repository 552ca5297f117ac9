# Bug: a stored credential turns a stopped site into a site that is down

- **Found by** an independent tester (a model). It is the stated cost of
  [contradicting a departure](bug-stored-credential-removes-renewed-site.md). The build before that and 0.3.0 pass.
- **Promise.** The status tells a site that stopped cleanly from one that is down.
- **Trigger.** A site renews its gateway's credential while another site's gateway is stopped. It then stops cleanly, and
  the other gateway starts.
- **How it showed.** About 15 s later `site_stopped` became `site_down`, in 4 of 4 runs. The opposite happens if the only
  informed gateway runs 0.3.0, which contradicts nothing: a crashed site became `site_stopped` in 3 of 3 runs.
- **Cause.** The starting gateway knows only revoked credentials of the site, and announces its departure.
  `SiteDirectory::set_site_revoked` then clears `has_left` together with `is_revoked`.
- **Fix.** A gateway remembers whether the site had left before the announcement, and restores that.
- **Still open:** the case of 0.3.0, and that of an informed gateway that restarts with an empty disk.
  `CrashAfterRenewalTest.ExpectedFailureCrashedSiteIsCalledStopped` shows the second, since the tests have no 0.3.0.
- **Test.** `stored_credential_marks_stopped_site_down`.
