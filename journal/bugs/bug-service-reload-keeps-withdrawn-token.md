# `systemctl reload` cannot withdraw a token beside a revoked browser credential

- **Found by:** An independent tester (a model).
- **Symptom:** After the browsers' credential was revoked and the token replaced, the service's reload failed with
  "http.viewer_credential is revoked", and the old token still worked. configuration.md says that a reload, unlike
  `--check`, accepts a revoked credential. Release 0.3.0 withdraws the token.
- **Cause:** The first `ExecReload` line of `viewcast-gateway.service` is `--check`, so SIGHUP is never sent.
- **Fix:** The unit sends SIGHUP also after a failed check, since the gateway refuses invalid files itself. It still reports
  the revoked credential.
- **Test:** `service_reload_keeps_withdrawn_token`, which runs the unit's commands without systemd.
