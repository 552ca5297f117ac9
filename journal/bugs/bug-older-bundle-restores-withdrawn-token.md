# Bug: an older bundle restores a token that `http.token_file` replaced

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** A site moved from its generated token to a file on the machine. An older bundle was installed with
  exit code 0. The withdrawn token then gave air commands, and the new one was refused.
- **Cause.** The installer leaves the unused `token` on the machine, and recognizes a withdrawal only by a changed file
  of the same name. It accepts any older `gateway.toml`.
- **Fix.** The installer refuses a gateway.toml that is older than the last bundle's and differs from it.
- **Test.** `tests/regressions/access/older_bundle_restores_withdrawn_token.py`.
