# The restore steps return a withdrawn token, and omit a revocation

Found by an independent tester (a model). Every command exits with 0.

**Symptoms.**

1. `space/` is backed up, and a token is withdrawn with new bundles, both under 0.3.0. After the upgrade, the backup is
   restored as docs/security.md says, with `bundles/` intact. The withdrawn token is installed, and `air on` accepts it.
2. docs/security.md runs `bundle`, and says "Then repeat any revocation that has reached no gateway, and install the
   bundles". Those bundles lack the revocation, and the revoked viewer gets 15 of 15 frames.

**Causes.** Only 0.4.0 records replaced tokens in `history.txt` and `installed-hashes`, so `recover_tokens` prefers
the backup's token to the one in `bundles/`. The steps lack a second `viewcast bundle`.

**Fixes.**

1. A token that differs from the bundled one is used only if its file is newer, and `space/` was not copied since that
   bundle was written. Otherwise the site gets a new token, with a warning. Taking the bundled token was rejected, because
   a copy of older bundles also looks newer. The cost: a token written by hand between a restore and the next `bundle`
   is replaced.
2. The steps are now all commands, with the second `bundle`, and `revoke` says that existing bundles lack the revocation.
   Letting `revoke` rewrite the lists in `bundles/` was rejected. It cannot renew the credential or the token without the
   space file, so the bundles would still be wrong, and the next `bundle` would no longer name them as changed.

**Tests.** `RestoredSpaceTest.ATokenThatRelease030ReplacedDoesNotReturn`, and `Sdk.deployment`, which runs the steps and
compares every gateway's list.
