# `bundle` wrote a file that the gateway refuses

- **Found by:** An independent tester (a model).
- **Symptom:** With `http.allowed_origins = ["stage.example"]`, `bundle` exited with 0 and `gateway --check` with 2.
- **Cause:** `web_settings.cpp` parsed these URLs only when a gateway loaded its file. So it did `allowed_hosts` and
  `site_urls`, and a loopback listener's `tls_certificate` without `tls_key` passed too.
- **Fix:** The space file's reader calls the gateway's own check, and requires the key.
- **Tests:** `BundlesTest.InvalidFileIsRefusedBeforeAnythingIsWritten` and `bundle_accepts_invalid_http_table`.
