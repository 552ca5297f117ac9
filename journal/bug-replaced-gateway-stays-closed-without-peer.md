# A gateway stays closed after its duplicate has stopped (open)

- **Found by:** An independent tester (a model).
- **Symptom:** A duplicate of a site's only gateway ran for 6 s and stopped, as did the only other site. The studio's
  displays got no local frame afterwards. Release 0.3.0 kept serving them.
- **Cause:** A replaced gateway serves nobody until a gateway that is not itself replaced has answered it.
- **Why it is open:** It cannot tell a stopped successor from an unreachable one that has confirmed a revocation. With
  a timeout, or an exception for inside viewers, a revoked viewer would get the studio's cameras. Neither was built.
- **Workaround:** Restart the gateway.
- **Expected failure:** `replaced_gateway_stays_closed_without_peer` in `tests/known_issues`.
