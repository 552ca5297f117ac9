# The viewer page hung if the browser blocked site data

- **Found by:** An independent tester (a model).
- **Symptom:** It said "Connecting" without end.
- **Cause:** Every access to web storage throws then.
- **Fix:** `storage.ts` is the only access. Without storage, the token stays in the address, so that a reload works.
- **Test:** `blocked_cookies_hang_viewer_page` and Browser.page_statements.
