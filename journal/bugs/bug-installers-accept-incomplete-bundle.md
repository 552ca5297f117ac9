# Bug: the installers confirm a bundle that lacks a file

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** An archive ended before the new `token`, or before `revoked-tickets.txt`. Each installer exited
  with 0, and the withdrawn token and the revoked ticket still worked.
- **Cause.** GNU tar accepts an archive that ends between two members. The installers check the bundle beside the
  machine's files, so the installed file takes the place of the missing one. A bundle does not list its files.
- **Fix.** Open.
- **Test.** `tests/known_issues/cases/installers_accept_incomplete_bundle.py`, an expected failure.
