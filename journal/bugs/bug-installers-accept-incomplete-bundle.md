# Bug: the installers confirm a bundle that lacks a file

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** An archive ended before the new `token`, or before `revoked-tickets.txt`. Each installer exited
  with 0, and the withdrawn token and the revoked ticket still worked.
- **Cause.** GNU tar accepts an archive that ends between two members. The installers check the bundle beside the
  machine's files, so the installed file takes the place of the missing one. A bundle does not list its files.
- **Fix.** `bundle` lists the other files in a comment of `gateway.toml` or `edge.toml`, and the installer refuses an archive
  that lacks one. A separate list could itself be the missing file. Bundles of 0.5.0 have no list, and install unchecked.
- **Test.** `tests/regressions/access/installers_accept_incomplete_bundle.py`.
