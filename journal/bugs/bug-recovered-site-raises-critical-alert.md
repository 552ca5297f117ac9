# A connected site is alerted as disconnected

- **Found by:** An independent tester (a model).
- **Symptom:** After three outages of 3 s, 25 s apart, Prometheus kept `ViewcastSiteDisconnected` firing for 55 s,
  although the site delivered again. The status said "recovered for now".
- **Cause,** by reading: `add_problem_metrics` exports a recurring problem between its appearances like a current one,
  with the time since its first appearance.
- **Fix:** A critical problem has a duration of 0 while it is recovered. A recurring warning keeps its duration, so
  that an intermittent fault still alerts.
- **Test:** `recovered_site_raises_critical_alert` and `Metrics.GiveARecoveredSiteNoProblemDuration`.
