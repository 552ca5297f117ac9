# The documented rollback to 0.4.0 left gateways that could not start

- **Found by** an independent tester (a model).
- **Cause:** 0.4.0 refuses what later releases write: `space.sites` in a gateway's file, edges and `director` in the ledger, and the
  edges' files in the bundles' manifest. The manual said only to install the older package.
- **Fix:** [docs/rollback.md](../../docs/rollback.md) has the steps. They include `starts_off_air = true`, which is not that release's default.
  Moving these entries to other files was rejected, because a rollback to 0.5.0 needs them where they are.
- **Checked** on a build of 0.4.0, with the tester's two scripts and those steps. A third revoked a viewer, a director and an edge, and gave
  `air off`. After the rollback the site stayed off the air, neither viewer got a frame, and a later upgrade kept all three revocations.
- **Test:** `tests/sdk/test_rollback.py` runs the manual's commands, and checks the result against what 0.4.0 reads. It runs no 0.4.0.
