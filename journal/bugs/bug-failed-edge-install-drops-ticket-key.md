# Bug: a failed installation drops a ticket key that both bundles list

- **Found by** an independent tester (a model), after the installers were merged.
- **How it showed.** A bundle listed a second key in front of the edge's key, and its installation failed at `edge.toml`.
  After a restart, the edge refused the first shop's tickets.
- **Cause.** Key files are named by their index. The installer replaces `ticket-key-0.pem` before `edge.toml`, whose earlier
  version names only that file.
- **Fix.** `bundle` names each key file by the key's hash, so only the rename of `edge.toml` changes the keys in use. Bundles of
  0.5.0 keep their numbered names, and with them this risk.
- **Test.** `tests/regressions/access/failed_edge_install_drops_ticket_key.py`.
