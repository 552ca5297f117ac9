# Bug: a bundle without `revoked_tickets` admits revoked tickets again

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** A ticket was revoked on an edge. The next bundle came from a space file without `revoked_tickets`.
  The installer exited with 0, and the edge accepted the ticket, although its id was still in the machine's file.
- **Cause.** The installer merges the lists only if the bundle has one, and the edge reads the machine's list only if
  `edge.toml` names it.
- **Fix.** Open.
- **Test.** `tests/known_issues/cases/edge_bundle_without_list_readmits_tickets.py`, an expected failure.
