# A gateway does not start after an installation with `--restart`

- **Found by:** It was a known issue.
- **Symptom:** A bundle named a TLS key that only root could read. The installer stopped the running gateway, and the new one exited.
- **Cause:** The installer checked the files as root. Only a reload checked them as the service's user.
- **Fix:** Before each restart of a gateway or edge, the installer repeats the check with `runuser`, and exits with 1 if it fails.
  The files stay installed, as after a refused reload.
- **Test:** `Regression.access.unreadable_tls_key_stops_gateway`, with mocks of `systemctl` and `runuser`.
- **Also:** A signal, as from a dropped SSH session, left the staging directory with its keys, because dash then runs no EXIT
  trap. `test_a_signal_leaves_no_staging_directory` shows it.
- **Not chosen:** A reload before the restart. During an upgrade, the old process may refuse files that the new release accepts.
