# Bug: reload accepts invalid browser credential

- **Found by** an independent tester (a model). In release 0.3.0, `--check` accepts the file too.
- **Promise.** If a file is invalid, a reload keeps all old settings, and `--check` tests the same files
  (configuration.md).
- **Trigger.** The file of `http.viewer_credential` is replaced by another site's, and the gateway gets SIGHUP.
  `systemctl reload` runs `--check` first, and so avoids it.
- **How it showed.** `--check` exits with 2, but the gateway applies the file, and then refuses the studio's browsers.
- **Cause.** `reload_named_files` in `gateway_host.cpp` does not call `check_credentials`.
- **Fix.** A reload checks the credential's site and space. It still accepts a revoked one, because a refusal would keep
  a withdrawn token in force.
- **Test.** `tests/known_issues/cases/reload_accepts_invalid_browser_credential.py`.
