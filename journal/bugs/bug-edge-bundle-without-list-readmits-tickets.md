# Bug: a bundle without `revoked_tickets` admits revoked tickets again

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** A ticket was revoked on an edge. The next bundle came from a space file without `revoked_tickets`.
  The installer exited with 0, and the edge accepted the ticket, although its id was still in the machine's file.
- **Cause.** The installer merges the lists only if the bundle has one, and the edge reads the machine's list only if
  `edge.toml` names it.
- **Fix.** If the machine has a list and a bundle with tickets names none, the installer adds `revoked_tickets` to its `edge.toml`.
  An empty list in every bundle would not have covered the bundles of 0.5.0.
- **Test.** `tests/regressions/access/edge_bundle_without_list_readmits_tickets.py`, and `Sdk.edge_installer` for a bundle of 0.5.0.
