# A damaged link blamed the studio or the network

- **Found by:** An independent tester (a model).
- **Symptom:** A link with a line break, a curly quote or "…" gave "No gateway answered". One with a trailing space was
  never admitted.
- **Cause:** `fetch` and `WebSocket` throw on such a token, which counted as an unreachable server.
- **Fix:** `parseLinkToken` removes what mail and chat programs add, and keeps only a token's characters. So the link
  works, or the server says that it is incomplete. `Viewer.connect` trims its token and refuses other characters.
- **Test:** Browser.page_logic and Browser.page_statements.
