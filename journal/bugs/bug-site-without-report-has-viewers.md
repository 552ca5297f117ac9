# A site had "no report" beside its listed viewers

- **Found by:** A developer (a model), by reading.
- **Symptom:** While one of a site's gateways was down, the list of who is watching named that site's viewers, and also
  said that it had no report and that its viewers were not listed.
- **Cause:** `unreported_sites` [also has](bug-watchers-omit-second-active-gateway.md) sites whose report may be incomplete.
  The dashboard and `viewcast status` used one text for both.
- **Fix:** For a site with a report, both say that a gateway is unreachable and may have more viewers. The JSON is the same.
- **Tests:** `SpaceStatus.ASiteThatReportsWithoutItsSibling*`, and "a site that reports without one of its gateways" in
  `dashboard_test.ts`.
