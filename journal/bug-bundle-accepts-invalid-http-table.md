# `bundle` writes a file that the gateway refuses (open)

- **Found by:** An independent tester (a model).
- **Symptom:** With `http.allowed_origins = ["stage.example"]`, `bundle` exits with 0 and `gateway --check` with 2.
- **Cause:** By reading, `web_settings.cpp` parses these URLs only when a gateway loads its file.
- **Fix:** None.
- **Expected failure:** `bundle_accepts_invalid_http_table` in `tests/known_issues`.
