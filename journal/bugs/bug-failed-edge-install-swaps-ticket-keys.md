# Bug: a failed installation leaves an edge with only the withdrawn ticket key

- **Found by** an independent tester (a model), on 0.5.0.
- **How it showed.** A bundle withdrew the first of two keys, and the disk filled during its installation. After a
  restart the edge accepted only the withdrawn key's tickets, which neither the earlier nor the new settings say.
- **Cause.** Key files are named by their index, and the installer replaces the files one by one, `edge.toml` before
  the keys. Writing `edge.toml` last is not enough if a key is added in front of another.
- **Fix.** The installer replaces edge.toml after the files that it names.
- **Test.** `tests/regressions/access/failed_edge_install_swaps_ticket_keys.py`.
