# The restore steps return a withdrawn token, and omit a revocation

Found by an independent tester (a model). Every command exits with 0.

**Symptoms.**

1. `space/` is backed up, and a token is withdrawn with new bundles, both under 0.3.0. After the upgrade, the backup is
   restored as docs/security.md says, with `bundles/` intact. The withdrawn token is installed, and `air on` accepts it.
2. docs/security.md runs `bundle`, and says "Then repeat any revocation that has reached no gateway, and install the
   bundles". Those bundles lack the revocation, and the revoked viewer gets 15 of 15 frames.

**Likely causes.** Only 0.4.0 records replaced tokens in `history.txt` and `installed-hashes`, so `recover_tokens` prefers
the backup's token to the one in `bundles/`. The steps lack a second `viewcast bundle`.

**Not fixed.** No test: the first needs release 0.3.0, and the second is an error of the manual.
