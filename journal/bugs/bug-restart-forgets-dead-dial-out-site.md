# A restart forgets a dead site that only dials out

- **Found by:** An independent tester (a model).
- **Symptom:** In a space of two sites, `site_down` ended when the remaining gateway restarted, and the status had no
  problem. If a viewer ranked the dead site, a warning named only its hash.
- **Cause:** The site directory is not stored, and a site without `public_addresses` has no `[[peers]]`
  entry that would give `site_unknown`.
- **Fix:** From 10 s after a start, a site that has unrevoked stored credentials and no record is `site_unknown`. Like a
  configured peer, it gets that warning whether it crashed or closed. No stored format or message changes.
- **Cost:** A site that was removed without a revocation, or that belongs to a gateway's earlier space, has the warning
  too.
- **Rejected:** 0.3.0 refuses a `[[peers]]` entry without addresses, which would prevent a rollback.
- **Tests:** `PeerCredentialFileTest.ACrashedSiteThatEveryGateway*`, and the case `restart_forgets_dead_dial_out_site`.
