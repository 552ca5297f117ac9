# A refused installation left a file with which `air off` failed

- **Found by** an independent tester (a model), from the package.
- **Symptom:** A bundle enabled TLS with a key that the service could not read. The installer exited with 1, but had replaced
  `gateway.toml`. `air off` then used TLS on the running plain listener and failed, and a reboot left no gateway.
- **Cause:** The check as the service's user ran only on the installed files.
- **Fix:** It also runs on the staged files, before any is replaced. It is skipped if that user cannot enter `TMPDIR`, and does
  not see a symbolic link into a directory that is closed to the user. Only the later check covers those.
- **Test:** `Regression.access.unreadable_tls_key_stops_gateway`, which now also expects an unchanged file.
