# A restart forgets a dead site that only dials out

- **Found by:** An independent tester (a model).
- **Symptom:** In a space of two sites, `site_down` ended when the remaining gateway restarted, and the status had no
  problem. If a viewer ranked the dead site, a warning named only its hash.
- **Cause,** by reading: The site directory is not stored, and a site without `public_addresses` has no `[[peers]]`
  entry that would give `site_unknown`.
- **Fix:** None yet. Two ideas were rejected by reading. 0.3.0 refuses a `[[peers]]` entry without addresses, which
  would prevent a rollback. The stored credentials name the site, but do not tell whether it crashed or closed.
- **Test:** `restart_forgets_dead_dial_out_site`.
