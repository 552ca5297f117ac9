# Smaller false or missing statements of the dashboard

- **Found by** independent testers (models).
- **Symptom:**
  - A relay was "off the air" for good.
  - A gateway's events lacked its own suspension, and a revoked gateway called healthy sites down.
  - A site's only link was blamed for its uplink, and a link "loses 0.0% of its packets".
  - All browsers were "browser", the site filter hid the audience, and a held mouse button froze the page without a mark.
  - The off-air button was 2,250 px down on a phone, and the page did not say that `on` includes hidden cameras.
- **Cause:** each state had no rule of its own.
- **Fix:** an origin without cameras and tracks has no notice for starting off the air. [Other relays](bug-relay-has-off-air-notice.md)
  came later. A gap of over 4 s between the monitor's readings is an
  event. A revoked gateway reports only that. The others are changes of wording and layout.
- **Cost:** none.
- **Test:** `ListedMembers`, `FaultHistory.GatewayLogsItsOwnSuspension`, `Attribution`, `RefusedStreamTest`, and the dashboard's browser tests.
