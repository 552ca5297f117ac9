# A page whose own edge is down does not learn why another refuses it

- **Found by** an independent tester (a model). **Open, without an attempt.**
- **Symptom:** after the link's edge has stopped, a revoked ticket reads "Reconnecting" instead of "No access". The viewer is refused all the same.
- **Cause:** a failed WebSocket has no status, so the page repeats the request without the upgrade, which the browser allows only for the page's origin.
  A fix needs the refusal inside the WebSocket, or CORS on `/api/viewer` and a wider content policy.
- **Test:** `page_without_own_edge_hides_refusal`.
