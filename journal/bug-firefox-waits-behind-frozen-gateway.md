# Firefox waits behind a frozen gateway (open)

- **Found by:** A developer (a model).
- **Symptom:** With a frozen gateway first in its URLs, Firefox connects to a healthy one at the same IP address after
  8.0 s instead of 0.1 s.
- **Cause:** Firefox opens one WebSocket to a host at a time, and the first attempt times out after 8 s
  (`gateway_socket.ts`).
- **Fix:** None.
- **Expected failure:** `firefox_waits_behind_frozen_gateway` in `tests/known_issues`.
